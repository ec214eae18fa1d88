# The stated limits, reread

A loss or a wrong answer may stay a limit only if it is beyond any fix: two runs that no node can tell apart, or bytes that do not fit.
A reviewer (a model) who had written none of the code held each limit of the manual against that. All runs here are in virtual time, unless they say otherwise.

## Eviction on an empty disk

The manual said that a removed key's blocks "can be evicted sooner". We had read that as bytes that do not fit. But a key was also evicted if it was over its rate at its removal,
or had outgrown its share at any time in the run. In a test, a key had a block confirmed, sent 30 more of 100 bytes too fast, and was removed.
Every node deleted the lot, on a disk without a limit. One that was down for a minute never got the confirmed block.

| option | verdict |
| --- | --- |
| Drop only the rule on rates | Not built. A key that once outgrew its share would still lose its blocks on a half-empty disk. |
| Evict a key that holds over a third of the room | Not built. It keeps the old tests, but is one more constant, and those bytes fit too. |
| **Evict only for lack of room** | Chosen. The others' shares already counted such blocks as free, so both rules could simply go. |

Two things had leaned on the early eviction. Pruning comes every 30 s, in which a fast key can fill the last eighth of a small disk, so it now comes at once when there is something to evict.
And a block of over an eighth of the room could be refused while the store was not yet nearly full. That evicts too, if the block would then fit.

The price: after a flood, up to half of the room stays in use for 90 minutes, where it was free in seconds.
Four checks had demanded the deletion. Three now demand that the blocks stay, and that another key can then fill their room with no refusal. The fourth has a full disk.

## A stranded block with no note

A sibling of an expired number need not spread, but its node must say so. We tried 40 mixes of a replacement, a restored site and an emptied one, with four ages and two lengths of a partition.
Each replacement reached the far reader. In 10 of the others a confirmed block never did, with no conflict and no note. In 5 more there was a conflict and no note.

The note left out confirmed blocks, since peers at a checkpoint also have a base above those. But their heads say `skipped`. So it now names a fresh block of the node's own
if most peers have *pruned* its number. A sentry that was restored with its validator says `skipped` too, so the note also comes if the node has had to skip later numbers.

To spread the block instead, nodes would have to take any expired number that a peer calls fresh. One liar could then replay a whole history to every reader.

What is left, by reading: the note is needless after a virtual machine has stood still, with its clock, for over half an hour. It is missing if most of a node's peers were restored with it and it has skipped nothing.

## Versions that look alike

No page stated this one. Heads compare versions by 32 bits of their refs, so a key needs about 2^17 hashes to give two blocks one fingerprint. Its test takes under 0.1 s.
After a partition, each side then keeps its own version and sees no conflict. With ordinary labels the same test passes.

It is not beyond a fix, and is a known issue. Wider fingerprints would mend that test alone: by reading, a position names side branches by 32 bits too,
and a node refuses a header whose 64-bit ref is taken. The ref is in every shred, so the cure is a new wire format. Only a key's own forks are concerned, and only on purpose.

## What stood

| limit | why no fix exists | the test of its default |
| --- | --- | --- |
| Reused numbers | A lost disk out of every holder's reach looks like a first start. | `BothBlocksOfANumberThatALostDiskReusesAreDelivered` |
| Relayed receipts | An only relay can run its replicas itself. | `ABlockThatALyingSentryConfirmedSpreadsThroughTheNextSentry` |
| Predecessors | A block that is deferred or cut off looks like one that never comes. | `AReplacedPredecessorThatPeersCannotTakeStopsNoKey` |
| Removed producers | No header shows when it was signed. | `ABlockBeyondARemovedProducersEndIsNamedAndCanBeTaken` |
| Eviction | The bytes do not fit. | `AKeyThatIsRemovedWhileOverItsRateKeepsItsSavedBlocks` |
| Gaps | A mute or unknown holder looks like none. | `AGapSkipsNothingOfAHolderThatWasNoContact` |
| Expired siblings | With no proof left, the fork leaves no byte. | `ANewNodeTellsOfASiblingThatExpired` |
| Late siblings | A reused number looks like a replay. | `AConfirmedBlockThatReusesAnExpiredNumberIsCalledStranded` |
| Forks behind a reader | A lost branch looks like a node that is behind. | `ANodeThatStaysBelowAPositionHandsOverItsLastBlocksOnceItIsReady` |
| Reset networks, and positions without a lineage | The position fits both histories. | `AFullNodeReleasesNothingForAPositionFromBeforeAReset`, `ABarePositionProvesOnlyUncontestedBlocks` |
| Lost blocks that are published again | They look like new ones. | `ABlockThatNoDiskHadAtAStartIsLiveWhenItIsPublishedAgain` |
| A backlog with false ages | It looks like a greedy key's. | `TheRoomForAHistoryThatANewNodeFindsIsNotForLaterBlocks` |
| NAT in a tiny network | No stranger tries the filter. | `AHomeWhoseNATFiltersByAddressCountsLikeACloudMachine` |
| A voter that dies | No byte has left it. | `AVoteWithAReceiptOutlivesItsVoter` |
| A fallen uplink, or a full downlink | The bytes do not fit. | `ADeeperFallLosesOnlyWhatDoesNotFitAndCountsIt`, `VotesThatDoNotFitADownlinkAreCountedAndCostNoBlock` |
| Counts of missed votes | Nobody in reach has a count. | `TimeWithoutPeersOrACensusShowsAsSuch` |
| A piped block | A crash and a clean exit give the same bytes and end. | `APipeIsSealedByItsEndAndAbandonedByAKill` |

Three are choices, and we left them.

- **48 versions, and 47 rejected blocks in a row,** are bounds that the requirements allow. The status names each case.
- **Positions of earlier releases** cannot be told apart, but [their default](claims.md#what-no-node-can-tell) is not the one that loses nothing. That one would repeat every retained block to every upgraded reader.

## The checkers

We read every change to the lab's checker, the audit and the guarantees since `92772d5`. One rule hid a kind of fault: a saved block of an accepted gap had to be delivered
only if a conflict had named it, so a stream that said nothing passed. It no longer does.
The audit allows marked repeats after eight siblings, where the manual says eight branches. The lab's checker counts branches, so we left that.

## Acceptance scripts

Three scripts outside the project were fitted to today's rules. A bare publish of old bytes must get `ambiguous` with both numbers, and make a new block with a number or an ID.
A replacement of a confirmed block must leave the original served and every stream's `block`. The third needs a node of unknown reach, which now takes a single bootstrap node.
A fourth still fails with 16 busy goroutines on two processors, which the manual warns of.

The one with a policer of 20 Mbit/s took a median of 0.9 s in two runs alone, and 1.7 s in two that shared three cores with the audit. There the producer had `busy_cpu`, and took its link for 71 and 101 Mbit/s.
So a node that is short of CPU can miss a policer. That is not traced.
