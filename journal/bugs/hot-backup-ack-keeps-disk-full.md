# A node that was restored from a hot backup kept its disk full

**Found by** the tester of the operator's tools (a model).

## How it showed

A running node was copied in 3 s while blocks came and were acknowledged. After the restore the application acknowledged its true position, 146. The disk filled at block 90, and the node was still unready after 50 s.

## Cause

`consumers.log` was copied last, so the consumer stood a few blocks ahead of the backup. Its position had been proven when it came, so no earlier one was kept beside it.

## Fix

A start replays the journal's acknowledgements after it has loaded the blocks, and judges each as if it were new. The last one that the backup bears out releases its blocks.

If the journal was compacted during the copy, it has no such acknowledgement. That is the open part of [the earlier bug](ack-after-restore-keeps-disk-full.md).

## Test

`TestABackupWhoseConsumerIsNewerThanItsBlocksKeepsItsReleases`.

## Other options, and wrong guesses

Keeping the backup's position although it is astray does not help if its block has expired everywhere. Trusting it because it was once proven would release the blocks of a producer that was restored too, and signed those numbers again.

## Cost

A start holds the journal's records in memory until it has loaded the blocks.
