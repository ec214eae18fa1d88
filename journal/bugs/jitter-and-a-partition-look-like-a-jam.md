# On links with a queue or jitter, a partition is taken for a jam

**Found by** two testers (models), on real nodes. **Open.** No release had it.

## How it showed

Seven nodes had 0 to 30 ms of jitter on idle links. Two were parted for 20 s, and then delivered about 600 votes that were 9 to 20 s old, in 3 runs of 3. With 5 ms of jitter no vote was over 8 s old.

It needs no jitter. Among 20 nodes with uplinks of 20 to 500 Mbit/s, partitions of about 10 s or more gave 200 to 2,200 deliveries over 9 s old, in 7 runs of 7. `f7e2ce67` held in one run.

## Cause

Links count as [jammed](shared-links-collapse.md) if most polls go unanswered under any queueing delay. Jitter gives the delay, as does any block that met a queue in the last 20 s, and the partition gives the silence. A jammed node is [owed old votes](old-votes-after-a-partition.md).

## An attempt that failed

[Counting a poll only if its peer is heard soon afterwards](../alternatives/jam-only-from-heard-peers.patch) passed the script with jitter 3 times of 3.
But it finds a real jam later, and seed 3 of `TestLinksThatJamJustAfterTheirNodesHaveJoinedLoseNoVotes` then lost 759 of 715,500 deliveries.

## A second attempt, which was undone

In [this patch](../alternatives/refute-a-jam.patch) the jam is declared as early as before, and refuted later if the peers stay silent altogether. The node is then owed nothing for it.

| case | before | after |
| --- | --- | --- |
| 20 nodes, limited uplinks | 283 old deliveries, up to 19.8 s, in one run | none, in 2 runs |
| the same with up to 6 ms of jitter and 1% loss | old votes in 5 runs of 5 | in 2 of 5, which shared their cores with other runs: 97 and 449 deliveries. The cause was not traced. |
| two of seven nodes parted under 30 ms of jitter | old votes in 3 runs of 3 | in 2 of 2, and 3 of their 4 partitions |
| `shared-links`, 400 nodes, a queue of 100 ms and 7,000 packets, seed 9101 | 99.9988% of the votes | the same, with the same number of datagrams |

In a traced run of the seven nodes, only about a dozen polls went unanswered. That declared the jam and did not refute it.

A third tester then cut 6 of 20 real nodes off for 14 s, and jammed their shared links as the partition healed. Those nodes lost 62 to 153 votes in 7 runs of 7, and none in 6 runs without the patch.
All were cast within 4.3 s of the heal. The evidence for a partition probably outlasted it, and hid the jam. With no jam, old votes still came in every run.
The tester would have kept the patch, since those votes were not yet due. It was undone: an application can drop an old vote, and cannot get back a lost one.

Left to try: end that evidence once a silent peer is heard again, and refute with fewer polls.

## Test

Old votes are now [delivered and marked](../votes-reports.md), so this is no longer a fault.

## Votes that are 10 s old

After a partition, a tester saw votes that were 9 to 10 s old come in one burst, 2 s after the heal. That fits a vote that is fetched at 8 s and then waits out a pause for blocks, which any lag sets off. This cause is inferred, and no fix was tried.
