# A peer was asked for scraps of one block while it held another whole

**Found by** the random schedules of the simulator.

## How it showed

In 99300897 at full size a node got 20 to 30 KB a second for three seconds from a peer on 1 Gbit/s, which had the earliest block whole.

## Cause

The peer was asked on a guess for a block of which it had a part. Each short answer was taken for a full uplink, so the node rested it, halved its window, and stayed with that block.

## Fix

After a short answer, a peer that has not claimed the block is sent Seeks for it, and is asked only for what it offers.

## Test

`TestAPeerWithScrapsOfOneBlockIsAskedForAnotherThatItHasWhole`.

## Other options, and wrong guesses

Over 48 runs of 12 hard schedules the failures went from 23 to 22, so it is no large gain. Asking a whole holder first for nearly whole blocks helped one schedule and harmed two, and was dropped.

## Cost

None.
