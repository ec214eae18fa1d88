# An expired block that a node cannot take holds up streams from later positions

**Found by** a tester (a model), from reading. It has been shown in the chain's harness, and not on real processes.

## How it showed

A stream asked for an expired block that a peer held, and read no more. The block was rejected by the judge, or was larger than the node's room. A second stream began after it. In 15 minutes it got no gap for blocks that nobody held, or, on a disk of 8 MiB, did not get to the end of an archive of twelve blocks. Without the first stream both cases pass.

With the first of 50 blocks of 1 MiB rejected, the node also fetched the other 49 for nobody. That is a remainder of [closed-stream-fills-disk](closed-stream-fills-disk.md).

## Cause

A producer has one wanted number. It moves only when its block is saved or found to be gone, and `goesFirst` prefers the lower number. So no other hole is searched for. Meanwhile the chain fetches all from that number up to the base that fits. The limit on reading ahead is measured at the wanted number, which stands still.

## Fix

[Leases](../expired-blocks.md), which lapse and take turns.

## Test

`TestAnAbandonedStreamDoesNotHoldUpOneFromALaterPosition` and `TestAnArchiveIsFetchedOnlyALittleAheadOfARejectedBlock`. `TestAStreamBeginsAfterAnExpiredBlockThatItsNodeCannotTake` leaves the first stream out.

## Other options, and wrong guesses

The first guess was that the later stream never gets blocks. It does if they fit: the last of 1,100 small blocks came unasked.

Preferring the higher number made both cases of the first test pass, and still fetched 49 blocks. It was dropped, since by the same logic such a block would then hold up every stream from an earlier position.

Two more wrong guesses: the search cannot end with its stream, because streams are never closed in the Go API. Turns by time would restart the search at each turn, and with it the ten minutes after which a minority that delivers nothing ceases to prevent a gap. A fix probably needs one search for each hole.

## Cost

None.
