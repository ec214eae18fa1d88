# Strangers used up the budget from which a node answers its contacts

**Found by** a code review (a model).

## How it showed

Eight strangers repeated Lists. A contact that was catching up got only its own 4 KB of answers a second.

## Cause

All peers that exceeded their own budget shared one more, first come, first served.

## Fix

Contacts and private peers share one budget, and all others another.

## Test

`TestStrangersDoNotUseUpTheBudgetForAContactsAnswers`.

## Other options, and wrong guesses

A joiner that is not in the table yet still competes with strangers. Nothing tells the two apart, and it keeps its own 4 KB a second at each peer.

## Cost

Answers can take 10% of the uplink, where it was 5%.
