# The note on a signer missed a wrong key, and outlasted two old failures

**Found by** a tester, a model, on real nodes. No release has the note.

## How it showed

A signer with another key answered every call, each publish got `signer_failed`, and the node had no note. On an idle standby, two failures 6 s apart left the note standing for good.

## Cause

The outcome was taken in a wrapper of the key, before the signature was checked. Only a later call could change it.

## Fix

`Signer.Call` reports its own result, and the wrapper is gone. A failure stands for a minute, like the other notes.

## Test

`TestASignerWithTheWrongKeyIsNamedWhileItIsAsked`, which failed before.

## Cost

A dead signer that is called less than once a minute has no note. Its publishes still fail with the reason.
