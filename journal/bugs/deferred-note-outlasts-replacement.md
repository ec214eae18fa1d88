# The note of a deferred block outlasted its replacement

**Found by** the tester of signers and judges (a model).

## How it showed

After a deferred block had been replaced, every node still said that the stream waited there.

## Cause

The status named every deferred header, whether or not its number was held in another version.

## Fix

It names only those above the head.

## Test

`TestAReplacementThatIsNotTakenBesideItsOriginalCanBeReplaced`.

## Other options, and wrong guesses

The header stays deferred, since the application may yet take it. So a start still waits 5 s for it.

## Cost

None.
