# An old block waited until all later ones had come

**Found by** the random schedules of the simulator.

## How it showed

In 72000347f a joiner had nine later blocks before block 5, which took 12.2 s. In 72001271f a block lacked 69 shreds for 5 s.

## Cause

A peer is asked for the block with the fewest requests, and then stays with it. Requests to a dead holder counted, so the live one avoided that block. The rest of an earlier block waited for the whole block in hand. And on a slow link each peer began another block, so none was finished.

## Fix

Requests to a peer that is silent since its last timeout do not count. A peer leaves its block for the last sixth of an earlier one. All peers share a block that takes the downlink over 2 s.

## Test

`TestABlockThatIsAskedOfADeadHolderDoesNotGoLast`, `TestTheRestOfAnEarlierBlockGoesBeforeTheBlockInHand` and `TestASlowLinkFetchesOneOldBlockAtATimeFromManyHolders`.

## Other options, and wrong guesses

I first asked each peer for the earliest block that no other was sending. Six askers of one slow holder then took 6.7 s in place of 5.7 s, since all fetched the same stripes. Not asking the holder for stripes that others offer saved none of its upload, and stalled blocks.

## Cost

On a slow link several peers read one block from their disks.
