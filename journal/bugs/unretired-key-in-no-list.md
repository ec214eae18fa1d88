# A key was in no list once its retirement was withdrawn

**Found by** the tester of the operator's tools (a model).

## How it showed

The application listed a key while the network file retired it. After the entry was removed, the key got `not_listed`.

## Cause

`SetMembers` saved the lists after the file's retired keys had been taken out of them.

## Fix

It saves what the application set. Retired keys are taken out whenever the lists are used.

## Test

`TestMembersThatAreSetWhileAKeyIsRetiredListItOnceItIsNot`.

## Cost

None.
