# A confirmation that nobody heard let a retry make a second block

**Found by** the tester of the fix to retries (a model).

## How it showed

A client published A with `wait=0`, then B, and hung up before B's answer. Its bare retry of A made a new block, where it must be refused until a later block has been reported as confirmed.

## Cause

A send that failed took back the note on its own block, but not the key's highest confirmed number.

## Fix

Only an answer that has left, or is leaving, covers earlier blocks.

## Test

`TestOnlyAConfirmationThatWasHeardCoversAnEarlierBlock`.

## Other options, and wrong guesses

A retry that is numbered during the failing write itself still passes. Closing that would make every publish wait for all of its key's answers.

## Cost

None.

## How it ended

The node no longer asks what a client has heard. It [refuses every bare request](../bare-publishes.md) whose bytes a retained block has.
