# A lost rejected body stopped a stream without a gap

**Found by** a tester (a model), with the acceptance script `lost-rejected-body-stops-a-stream-without-a-gap`.

**How it showed.** All four holders of a rejected block's body lost their disks. A node without a judge held the later blocks, and its stream stood for good.

**Cause.** Streams begin a search only below the base. Inside the history the node fetches by itself, and nothing followed when that was in vain.

**Fix.** After a minute with no holder, the store lets streams search for such a block, which ends in a gap. The node goes on seeking the body. A sentry without a judge has not even the number, so its validator never heard of the block. It now lists such blocks to its private peers as passed, and searches for them on request.

The schedules of seals then showed a reader below the base that got one gap for each lost body, a minute apart: an answer that listed a passed block ended the hole there.
Once the first is lost, the search now begins again for the whole run, and asks only for blocks with bodies. The next run is given 10 s.

**Cost.** A reader gets a gap if all holders are away for over a minute, where it used to wait. It may resume at the same place later. The body still has few copies.

**Test.** `TestPassedBlocks_LostBodyGivesAGap`, `TestPassedBlocks_OneGapNamesALostRun` and `TestPassedBlocks_LostBodyGivesAGapBehindASentry`.
