# CometBFT's test of the retention waited twice for one pruning

**Found by** a developer, a model, on five busy cores.

## How it showed

`TestANewNodeJoinsByBlockSyncAfterTheRetention` ran out of its 150 s in 2 runs of 12. The others took 111 to 145 s.

## Cause

The test waited until the validators had deleted the files with their first proposals, and then slept for 35 s, since a producer keeps its own blocks through the first pruning.
That dated from when compaction moved those blocks to another file. A file is now compacted under its own name, so it goes only with them, at the second pruning, after 60 s.

If the first file's 40 blocks took over 30 s, it went at the third. The joiners then began after 127 s, and needed 25 more. In the failed runs block 40 came after 35 and 38 s.

## Fix

The sleep is gone. The test lists the files four blocks after it has stopped a node, so they hold proposals that this node lacks, and it goes on once they are deleted.
Its checks and its 150 s are unchanged. The joiners usually begin after 60 s of the chain, where they began after 65 s when the test was written, and after 95 s lately.

## Test

That one. Under the same load it takes 88 to 124 s.

## Cost

None.
