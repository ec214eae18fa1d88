# After a partition, a slow link idled for over 3 s of its 10

**Found by** an independent tester (a model): `long-partition` at 500 simulated nodes had late arrivals on about half of its seeds. On seed 2 a DSL node lacked blocks for 11.6 s.

## What must hold

A node has its backlog in 10 s, or else saves blocks at 70% of its link's rate. Blocks are 92% of the bytes of a pull. So backlogs of every size keep the promise
only if the link idles, or carries something else, for under 10 × (1 − 0.7 / 0.92) = **2.4 s**.

## Causes and fixes

A throwaway patch printed, every 250 ms, what a node asked for, what was refused and why, and what arrived by type.

| cause | fix | test |
| --- | --- | --- |
| A node that had met the other side asked for heads only at its next poll, and then most likely its own side. | It asks after each handshake, up to eight unchosen peers at a time. | `ANodeAsksTheOtherSideForItsHeadsAsSoonAsAPartitionHeals` |
| Lost addresses that were due waited for a tick of 1 s. | The same Hellos leave in four rounds a tick. | `ALostAddressIsDialedSoonAfterItIsDue` |
| Trains took about 0.5 s. They waited for a full link only if the chain took a fifth of it. | They wait whenever catch-up fills it. | `CatchUpFillsADownlinkWhileTheChainIsIdle` |
| The missed blocks of the last 10 s are live. Their holders answered *elsewhere*, and those requests kept their time in the pace. | Only a live request that is refused as *busy* keeps it. | `HoldersThatSendALiveBlockElsewhereTakeNoTimeOfTheDownlink` |
| The [last shreds](last-shreds-take-many-round-trips.md) took several round trips. | See there. | |

| 100 nodes, DSL nodes that were cut off for 75 s, three seeds | blocks as a share of the link, from the heal to the last missed one |
| --- | --- |
| an eighth cut off, before | 69 to 74% |
| with the heads, the trains and a first form of the last shreds | 74 to 78% |
| three tenths cut off, with those three fixes | 72 to 78% |
| and the rounds of Hellos and the refusals | 76 to 80% |

## Failed attempt

I weighted each holder by the share of requests that it had lately refused. That gained 0.1 s of 8 for far joiners, within the noise, so I took it out.

## Cost

A Digest and its answer for most handshakes. A downlink that grows during a catch-up may be measured up to 10 s later. The run's mean upload and the live blocks' median did not rise.
