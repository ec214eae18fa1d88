# On links with jitter, a partition is taken for a jam

**Found by** a tester (a model), on real nodes. **Open.** No release had it.

## How it showed

Seven nodes had 0 to 30 ms of jitter on idle links. Two were parted for 20 s, and then delivered about 600 votes that were 9 to 20 s old, in 3 runs of 3. With 5 ms of jitter no vote was over 8 s old.

## Cause

Links count as [jammed](shared-links-collapse.md) if most polls go unanswered under any queueing delay. Jitter gives the delay, and the partition the silence. A jammed node is [owed old votes](old-votes-after-a-partition.md).

## An attempt that failed

[Counting a poll only if its peer is heard soon afterwards](../alternatives/jam-only-from-heard-peers.patch) passed the tester's script 3 times of 3.
But seed 3 of `TestLinksThatJamJustAfterTheirNodesHaveJoinedLoseNoVotes` then lost 759 of 715,500 deliveries, and the test below still failed.
An application can drop an old vote, and cannot get back a lost one, so the rule stays.

## Test

`TestAPartitionUnderJitterBringsNoOldVotes` is expected to fail. It passes if unanswered polls are ignored.
