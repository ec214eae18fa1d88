# Dividing the disk without taking anything back

## The problem

A key could take half of the room, and a removed key's blocks were evicted to give it back. Testers showed three results: [confirmed blocks were deleted everywhere](bugs/removal-evicts-confirmed-blocks.md),
[a retired key had no share at all](bugs/retired-key-fills-disk.md), and [three keys did not get their equal parts](bugs/equal-part-not-kept.md).

## Options

| rule | result |
| --- | --- |
| Evict retired keys too, and the newest blocks of a key beyond its part. | Not built. Any saved block may have been confirmed on this node's receipt. |
| A hard part of 1/n. | Not built. One busy key among 100 validators would need a disk of 280 GB for 2.8 GB of blocks. |
| Beyond its part, at most half. | The old rule. Of three keys in 90 MiB, two stopped at 23 and 22. |
| Beyond its part, at most a third. | Chosen. Each of three keys saves 20 blocks of 60. Of four, the later ones get fewer than their 15. |

No rule can do all three: keep each of n parts free, let one key go beyond its part, and drop nothing. So the fourth key stays a known issue.

Former and retired keys hold their room until their blocks expire, and the producers divide the rest. What former keys add after their removals counts against one pool, the part of one more producer,
so that many removed keys with an accomplice gain no more than one. A start works the pool out again from each block's time of saving and the stored removal, so no format changed.

## Costs

A disk must be three times the busiest key's history, where twice was enough. Removing a greedy key frees nothing for up to 90 minutes.
