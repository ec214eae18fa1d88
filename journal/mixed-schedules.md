# Mixed schedules: what readers get through forks

The schedules of keys asked which version the nodes had chosen, and had no readers. With [every version](every-version.md) handed over, the question
is what each reader got. So one test replaced three: [it draws](../docs/contributing/fault-suite.md#delivery-through-forks) all their faults on any node, with readers that move.
All figures are simulated.

Of its first 120 seeds, 7 failed. Six lost a confirmed block, all on a node that had begun at a checkpoint.

## Forks below a checkpoint

Nodes compared forks from their base on, and refused any lower header unless a stream waited at that number. A reader that has passed the number waits
for nothing. So a node restarted at its reader's own position never handed over a sibling that a partition had hidden, and said nothing.

| option | result |
| --- | --- |
| Call it a limit of checkpoints | Not tried. It is a silent loss after a documented step. |
| Fetch only the forked numbers below the base | 12 of 200 seeds failed, no better than before. Between those islands the node had no headers, so it could not tell which version a reader had. Readers got repeats, and five consumers kept blocks for good. |
| Fetch those, and all blocks from there up to the base | Chosen. All six losses passed, and 4 of those 12 seeds. It uses the search for skipped blocks that was there. |

The price is that a checkpoint spares only the history below the lowest retained fork. At worst the node fetches what it would without one.

One loss remained, in 250 seeds. The reader's own branch was lost everywhere, so no node knew of a fork. Only the position shows it: one of its
branches begins at a block whose parent the reader never took. The stream now asks for that parent. If nobody has it there is no gap, since the reader has passed the number.

## Consumers that kept all

A consumer's release was worked out afresh at each pruning, from the headers then held. Pruning itself can remove the proof: it leaves a hole above a young
sibling, or drops the first block of a position's summary. The release then fell back, while the open stream, which remembers what it has handed over, had
nothing to give that could be acknowledged. Three of 200 seeds ended so. A consumer now remembers for the run what its marks have proven, as the stream does.
After a restart both forget, and the stream hands the blocks over again, marked.

Three of the next 300 had a second cause. An open stream kept the anchors of a side branch that its position had long dropped, and so proved a block
taken for which the consumer waited. The stream now drops them too, and hands such a block over as possible.

## A retry that never ended

A publish that repeated an expired block, which its node had fetched again for a stream, waited for good. No peer vouches below its base, and peers with the same head
never tell their bases. Spoiling the digest so that they do cured two seeds, and left two behind a sentry, whose head shows the base of what it has fetched.
Going by the node's own base cured all four, and left one whose node had kept the lower base. So it does both, and after 10 s such a call ends as expired.

## A lost block that was skipped

A node at a checkpoint says that earlier blocks are gone. A restarted node took that for expiry, against seven peers that had never seen the block. The key's node
so skipped a lost block in place of naming it, and its peers, which waited there, confirmed nothing more. A base that is marked as skipped is now no sign of expiry.

The same came of a checkpoint that named the key's own pending block, which was then lost with the disk. Peers had kept its header, and that bore the checkpoint out.
For its own key a node now wants the block too, or a peer that has reached it.

## Where the test was wrong

- Its streams had no bound on the wait of a reader that is ahead of its node, which real streams have.
- It counted branch ends over all headers. A block that comes again across a hole takes an end of its own, so positions overflow earlier.
- Nodes on old disks can confirm a sibling of a number that has left retention elsewhere. That it could not spread was a stated bound then.
- It took a retry that puts back a lost header unchanged for a reused number.

## 5,000 fresh seeds

At `cc0ba0d`, `-first-delivery-schedule 100001 -delivery-schedules 5000` took 451 s on six cores, and 21 seeds failed. The others confirmed 215,688 blocks,
27,503 of them for a number that had one already. No block came twice unmarked. Four confirmed siblings of expired numbers were not owed.

| seeds | what happened | state |
| --- | --- | --- |
| 100294, 100550, 101011, 103210, 104121, 104531 | The retry above. | The test is corrected. |
| 100452 | A restarted node held blocks below its checkpoint, and compared no forks there. A reader lost a block. | Fixed. |
| 104424 | A reader accepted a gap for a lost block, and never got its confirmed replacement. The next block made the position claim that as an ancestor. | Fixed. A gap claims no contested number. |
| 101903 | A stream waited with no gap. A restart had turned a peer's garbled block into an unread one, of which it was unsure for two minutes. | Fixed. |
| 103393 | The key's node skipped lost blocks. A peer at a checkpoint had fetched some below it, and its head no longer said `skipped`. | Fixed. That uncovered a sentry which took the same peer's claim on blocks that it held for a claim on one that it lacked. |
| 101139, 103615 | The key's node began at a checkpoint above every header, and refused to publish. | As documented: the holders might only be cut off. The test's operator now restarts it as the error advises, if no node has so high a header. |
| 100027, 102225, 104316, 104966 | A consumer whose last block was lost kept an archived block that no stream hands over. | Fixed. It keeps only what lies above the last block that bears it out. |
| 100750 | An open stream had renewed its summary, and its consumer had the old one. | A stream now goes by its position while a consumer there keeps blocks. The seed had moved by then, so it does not show that. |
| 100697, 101628, 103337, 103492, and 1696 | A retry of an expired block waited for good, mostly behind a sentry that still held it. | Fixed. It ends once its number is past the window and a later one is confirmed. |

Two options were weighed and not built. A gap could claim nothing at all, but then a holder's return would bring a reader the whole history that it chose to do without.
So a lost block that comes back unchanged stays inside the accepted loss. And replicas could vouch for a late replacement below their base, but a full disk may drop such blocks early.

## Further batches

Each change of timing moves the schedules, so a seed that passes proves little. Every fix has a directed test that fails without it.

| commit | first seed | run | failed |
| --- | --- | --- | --- |
| `6ce6596` | 110001 | 2,500 | 5 |
| `f32e23c` | 120001 | 3,000 | 36 |
| `897dc29` | 130001 | 2,000 | 2 |
| `00e82d4` | 140001 | 3,000 | 6 |
| `c9975ea` | 150001 | 2,527 of 5,000, stopped for a fix | 1 |
| `305cd07` | 160001 | 1,492 of 5,000, stopped to correct the test | 1 |
| `53006e4` | 170001 | 5,000 | 0 |

The last confirmed 213,294 blocks, 26,621 of them for a number that had one already. Siblings of expired numbers are owed in it, and it had eight.
The two batches before it each found a new case, so more seeds probably would too.
The jump to 36 followed the changes that spread siblings below the base and fetch parents there.

| seeds | cause | change |
| --- | --- | --- |
| 120102, 131227, 140078 | A confirmed block below a checkpoint counted as archived. A reader whose own branch was lost never got it. | The parent of a block by which a reader crossed is owed, whichever was saved first. |
| 111924, 153898 | A key's checkpoint lay above a lost block. Its own next block had borne it out, or one standby. | That takes as many holders as confirm a block, unless no peer waits below. |
| 120984 and nine more | Behind a sentry, a start waited for a block that a stream sought. That waited for a search, and the search for the start. | Such a block keeps no claim open. |
| 141177 | A block that peers held was called lost. A plain poll had gone to the sentry between the end of the wait and the question. | Only answers to later Digests count. |
| 130548, 140395, 141642 | An expired block that a search found was saved as 10 s old, since no head backed its age. Peers took it for a new sibling. It looked like a stuck consumer. | Below the base an age is not doubted. |
| 122670 | Nobody was asked about a pending block between two lost ones. | A lost block ends a branch. |
| 112448 | A replacement of an expired number stayed pending behind a sentry. | The age of the number counts, and not that of the block. |

The test was wrong three more times.

- Its nodes sent empty stamps, which peers read as delays of up to 27 s. Streams so missed that a key had just published below their position. We first suspected their waits.
- It wanted every held block within 20 s, even an expired one below a hole, which streams hold back for half the grace.
- It wanted such a block even if archived, which streams hold back for good. Neither allowance covers a confirmed block that is owed.

Directed tests then bore out two leads that came from reading the code.

- **A pending version beside a sibling** was called lost behind a sentry, while a peer of the sentry held it. It was worse than seed 141177: no Digest carried a question at all.
  It now uses the errand of a hole, for which a sentry also waits for claims of other versions (`TestAPendingVersionIsNotLostWhileAPeerOfTheSentryHoldsIt`).
- **A key whose only sentry had a checkpoint above a lost block** skipped that block on the sentry's word, with its own disk or a new one, and named no loss. The peers that wait for the block
  are seen only by the sentry, so it now weighs a checkpoint as a key's own node does (`TestABlockIsLostThoughItsOnlySentrysCheckpointLiesAboveIt`). It does so for every producer, since it can start before its validator.

A block that was lost only after the sentry had begun above it still stopped the key, until [bases could fall](#a-base-that-falls).
The validator could decline to skip its own blocks, and seek them through the sentry as for a stream. That was not built: on a new disk it cannot tell lost blocks from expired ones.

## With the copies of predecessors counted

The clean batch above ran before the model counted the copies of a confirmed block's predecessors. With that check, and with
[the fix that it led to](pending-predecessors.md), seeds 900001 to 905000 ran at `e7a9ceb`. No reader missed a confirmed block or had an unmarked repeat, but nine failed.

| seeds | cause | change |
| --- | --- | --- |
| 900363, 901171, 901512, 901558, 901992, 903602 | Receipts for a block above a replaced number excused all below that number. They also covered earlier pending blocks, whose own requests had excused nothing. | [Only the replaced block is excused](pending-predecessors.md#below-a-replaced-block). |
| 902486 | A replica gave an honest receipt. It then unlisted the key and evicted the block from its full disk, and the model had not noted the copy. | The test notes a node's copies before it unlists the key, as before other faults that destroy them. |
| 900060, 904688 | The key's node began at a checkpoint above a lost block, while it saw only a peer or sentry that had skipped it too. All others waited there for good. | The base falls. |

We had guessed that the stuck keys came from replicas that withhold receipts while they fetch pending blocks. That was wrong.

## A base that falls

Three earlier fixes made a key's node more careful before it skips. No such care can be enough, since the node decides by the peers in reach, and one behind a sentry never sees the others.

| option | result |
| --- | --- |
| Replicas vouch above their hole, if the producer's base lies above it | Not built. The key goes on, but nobody ever names the lost block, and most streams stop there. |
| Peers skip on the word of the key's node | Not built. Readers get a gap in place of a replacement, and a sentry hides whose word it is. |
| Replicas name their hole in an Objection, and the key replaces a block below its base | Not built. It needs a second way to call a block lost. |
| The key's node and its sentries take the skip back | Chosen. No message changes, and the usual search then calls the block lost. |

It takes most peers, each held up for 7 s, within one window of the skip. If fewer wait, those that have skipped outvote them, and they skip too.
The first try had a sentry do this only for the keys that it tracks. The directed test failed, since a sentry that has restarted tracks none until its validator asks it something.

## Batches after those fixes

| commit | first seed | run | failed |
| --- | --- | --- | --- |
| `ba80127`, before them | 1000001 | 3,000 | 5 |
| `ba80127` with them | 1003001 | 5,000 | 0 |
| `3ce61fe` | 1010001 | 1,000, stopped for a fix | 0 |
| `72b2192` | 1020001 | 5,000 | 1 |
| `7386bc2` with the fix for 1024137 | 1030001 | 5,000 | 0 |

| seeds | cause | change |
| --- | --- | --- |
| 1000047, 1002085, 1002496 | Too few copies twice, and a stuck key. | Not traced. They pass with the fixes above. |
| 1001048 | A key's node called a block lost 0.5 s after a partition had ended, and its sentry had just fetched the block. | The test was wrong. A holder counts once it has had the block for as long as it must have been in reach. |
| 1002197 | A marked repeat that the test called needless. The position had overflowed with ten ends, where the test counted eight. | The test was wrong. A parent that comes after its child, across a hole, takes an end of its own. |
| 1024137 | A reader whose branch was lost waited half the grace for a confirmed block. The node had pruned the block with which the wait began, and so forgot that the key had since published below the reader. | A wait outlives its blocks. |

A node that held no block noted no wait, so the key's first new block did not show the fork, and came 15 minutes late. That lead came from reading, and
`TestTheFirstBlockBelowAReaderShowsAForkToANodeThatHeldNone` bore it out. A reader that is ahead of its node is now noted at once, with an empty range.
To note the next number in its place would start the 15 minutes early, and a node that catches up after a partition would repeat all.
A node that has never heard of the key reviews no such position, so there the delay should remain. That was not tested.

## False ends

At `34ed883`, which also [fetches expired forks](expired-forks.md), three of seeds 1040001 to 1045000 ended with a stuck consumer: 1040156, 1041390 and 1044807.
We suspected that it kept what its stream would not hand over. That was wrong: in the first it had released all, and the blocks stayed since they had just been fetched again.

A node that had been down listed expired blocks with a small age, and the rest as downtime. Its peers fetched the forked numbers among them, below their bases and without the successors.
When they pruned those again, each version looked like the end of a branch, the main line's too. Only the age was checked, to leave out blocks that came old.
The record spread, for good. A position names no block at most numbers, so streams took it for proof that their readers lacked the block. They fetched it, and then its ancestors one by one.

| option | result |
| --- | --- |
| Count the downtime for every block | Not built. Replicas may confirm a block whose producer was down for long, and must remember it. |
| Leave out every block below a hole | Not built. A new sibling of an expired number lies below one too. |
| Have streams seek only what an anchor disproves | Not built. Most true ends would not be fetched, and false ones would still push them into the range. |
| Count the downtime below the base | Chosen. No node vouches there. The three seeds pass. |

`TestAnExpiredForkThatComesBackWithoutItsSuccessorsEndsNoBranch` failed before. A peer that does not tell its downtime can still cause a false end, which costs conflicts and marked repeats.

## With absent readers, and the new push and pull

| commit | first seed | run | failed |
| --- | --- | --- | --- |
| `4cf30852` | 8000001 | about 3,300, stopped to correct the test | 5, all from [absent readers that waited in turn](changed-tests.md#absentees-that-waited-in-turn) |
| `9256f02f` | 9000001 | 5,000 | 3 |

In 9001921 and 9003272 an absent reader was never told of an expired replacement, which [is fixed](expired-forks.md). In 9003515 a sibling came twice, marked, with no need. That is not traced.

A batch from 9500001 ran at `93ca2e7c`, and was stopped after 2,800 for want of time. In 9502458 and 9502749 an absent reader is not told of an expired sibling; both are [traced and closed](expired-forks.md#a-record-that-is-spent-too-early).
Seed 9500433 confirmed block 33 while block 21 had two copies, which [is fixed](pending-predecessors.md#below-the-producers-base).

## At `6a5df6e3`

All 5,000 schedules from the seed 12000001 passed, each run once. Just before, 1,500 from 11000001 had left one consumer stuck, and the search for its cause found
[a parent that never came](expired-forks.md#a-parent-below-a-checkpoint). Both seeds pass now. Every earlier batch of this size found something, so rarer causes are likely.
