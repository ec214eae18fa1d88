# A primary that deferred the confirmed block built on its failed one

**Found by** the tester of the fixes for standbys (a model).

## How it showed

After a failover, the old primary's judge said "not yet" to the standby's confirmed block for over 5 s. Its next block named its own failed one, though every peer had answered with the other.

## Cause

The answers ranked only the versions that the node held.

## Fix

It names a version that it has only been shown, if most of the peers that answered give receipts for that.

## Test

`TestAPrimaryThatDefersTheConfirmedBlockStillBuildsOnIt`.

## Other options, and wrong guesses

Waiting for a deferred block had just stopped standbys for good (`replaced-deferred-block-stops-standby.md`).

## Cost

None.
