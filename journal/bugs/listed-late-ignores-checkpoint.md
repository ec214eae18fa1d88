# A stream ignored the checkpoint of a key that was listed after the start

**Found by** the tester of the core (a model).

## How it showed

A node began at a checkpoint. The application set the members and followed with no place, and got the newly listed producer's blocks from 1.

## Cause

Streams wait while positions are checked. That wait ended while the key was unlisted, and did not begin again when it was listed.

## Fix

Listing a key that has a position makes new streams wait again.

## Test

`TestAStreamWaitsForTheCheckpointOfAKeyThatIsListedLater`.

## Other options, and wrong guesses

A stream that was opened before the key was listed has already said where it begins, and gives that key's blocks from the first. Putting unchecked positions into its start would let a false checkpoint skip blocks, so the order is: set the members, then follow.

## Cost

None.
