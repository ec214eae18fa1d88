# Pending predecessors below a checkpoint

A publish may succeed only once enough other nodes have saved the block and its retained predecessors. When the [mixed schedules](mixed-schedules.md) began to count
the copies of predecessors, seeds 133 and 208 broke that. All figures are simulated.

A checkpoint can name a block that is still pending. Replicas that began there vouched from their base on, and the producer counted every receipt, whatever its base.
So the next block was confirmed while its parent was on one disk. By its source, `92772d5` does the same. The test was not run there.

| option | result |
| --- | --- |
| The producer ignores a receipt whose base is above a pending block | Not built. Nobody would fetch that block, so the key could wait for an hour. A receipt does not tell expiry from a checkpoint either. |
| A replica fetches all that it has skipped before any receipt | Not built. Every node is asked, so a checkpoint would spare nothing. |
| Confirm names the first unconfirmed number, and a replica that has skipped it fetches from there | Chosen. It uses the search for skipped blocks, and adds no byte while only one block is pending. |

The number comes from the last known confirmation as well as the pending list, since a restarted producer lists only its last block. A node that knows of
no confirmation, such as a standby, names its whole window. Replicas at a checkpoint then fetch more than they need, and its first publish may wait for that.

`TestReplicasAtACheckpointFetchPendingPredecessors` runs with and without a sentry, and with and without a restart. All four failed before. Now each is confirmed within 10 s, with every copy.

The first try took the store's window, which leaves out downtime. Replicas then fetched blocks that had expired elsewhere, which `TestAReplicaThatSkippedABlockDoesNotConfirmIt` noticed.
With that try, a reader in seed 373 missed an unconfirmed sibling of an expired number. That was not traced, and the seed passes now.

## What it leaves out

- Older replicas ignore the field, and older relays drop it.
- A pending block that is past the window does not count as retained. Nor did one [below the producer's own base](#below-the-producers-base).
- A receipt's base is unchanged. So the publish of a block below it can still end as expired, though the block now has its copies.

## Below a replaced block

Peers may never take a block that has been replaced, so Confirm's `linked` excused it, and with it the whole branch below. Six of 5,000 mixed schedules then confirmed
a block whose predecessor had too few copies, once none. Each time it was an earlier pending block that the receipts covered, though its own request had excused nothing.

| option | result |
| --- | --- |
| Cover an earlier block only if the receipts meet its own request | Not built. It mends the six, and leaves the later block confirmed over the same missing copies. |
| Excuse nothing | Not built. A block that peers defer for good, or that older ones reject, would stop the key even after its replacement. |
| The producer has the block below the replaced one confirmed first | Not built. It would work with older replicas, but none vouches below its base, so checkpoints could stop the key for an hour. |
| Confirm lists the stretches of the branch between replaced blocks, and a replica needs them all | Chosen. It adds one byte, and about 12 for each stretch. |

What a block asks for now includes all that any of its predecessors asks for. So covering is right by construction, and the same loop serves replicas at a checkpoint.
The model used to stop at the first replaced number. It now passes over that number alone. `TestAReplacementExcusesNoPredecessorBelowIt` failed before, with and without a sentry.

Two cases were then left outside the promise, on the argument that a producer cannot tell two runs apart.

- The replaced block itself. In one run the peers' application takes it in a minute, and in the other never. Until then every message is the same. To wait is to stop the key in
  the second run, though its operator has done the one thing that is meant to free it.
- A version that the producer lacks, and the branch below it. In one run a holder is cut off, and in the other the block is lost everywhere. Without its header the producer does not even know which blocks it descends from.

A tester (a model) who had not written these two arguments tried to break them, by reading, and failed. Any wait for the replaced or the missing block is endless in the second run of each, and no timer tells the runs apart.

A second one (also a model) found that both hold for their own two runs, and that the code excuses more than they cover. [All three are mended](#excusing-only-what-was-seen).

- **A replaced block that peers would accept.** The runs are alike only while the application defers the block. A replica that has yet to fetch it could wait for its verdict.
  In a trial, a muted key published 500 kB as block 1, then block 2, and replaced block 1. Block 2 was confirmed while block 1 had no copy, or one behind a sentry. It had three 30 ms and 48 ms later.
  So a disk that dies just then loses a parent that could have been saved. The wait would need its own end, for a block that no holder serves.
- **The branch below one missing block.** The producer can know it without the header. A lineage is a hash of the block's hash, its parent's hash and its parent's lineage, and the child names the first and the result.
  So each held version two numbers down can be tried, as `view.infer` does for positions. The argument holds from two missing blocks in a row. This comes from reading.
- **A missing version that a contact holds.** Its answer tells the runs apart, and the producer does not wait for it. This also comes from reading.

What did not break: a block that is deferred for good must be excused, since the key's next blocks still descend from it. And beyond 16 stretches the list excuses less, never more.

## Excusing only what was seen

Each of the three cases got a directed test, and each test failed first: with 0 or 1 copies of the replaced block, none below the missing one, and one of the version that a contact held.

| case | option | result |
| --- | --- | --- |
| Replaced | The producer waits for objections before it excuses the block | Not built. One objection would excuse every replica, and silence needs a timer. |
| | Confirm names the replaced blocks, and a replica needs each unless it has found that it cannot take it | Chosen. One byte, and about 10 for each block. The ends are those that exist: a verdict, a limit, or the fetcher giving up. |
| Below a missing one | Try each held version two numbers down against the child's `parent` | Chosen. The result is one more stretch, so replicas need no change. |
| A contact holds it | Ask all contacts and need a quorum, as for a hole | Not built. A side that has enough replicas but no quorum would stop. |
| | Search before the first Confirm | Not built. A producer that is cut off would end its search unanswered. |
| | Search by hash once the receipts are in. If the version comes, drop them and ask again with a new salt | Chosen. A search in vain is remembered for the run, so later blocks do not pay for it. |

A relay strikes out the replaced blocks that it does without, since those behind it could not even get the header. An excuse is noticed at the next repeat of the Confirm, up to 1.6 s later while a caller waits.

The wrong guess was that the search by hash always ends. A sentry stays unsure while its application defers the version, which is right for a reader, and it stopped the key in
`TestAStandbyBehindASentryReplacesABlockThatIsRejected`. The sentry now says why it is unsure, in a spare flag bit, and a publish does not wait for that.

The model now steps over one missing block, and excuses a replaced one only for the replicas that reject it, or all behind a sentry that does. All of 500 fresh schedules (from 5000001) pass, and no key gets stuck.

## More replaced blocks than a Confirm can name

A Confirm names 32 replaced blocks, to stay within a datagram. At first the lower ones were excused unseen, and `TestEachOfALongRunOfReplacedPredecessorsNeedsItsCopies` failed.

| option | result |
| --- | --- |
| Require the rest outright | Not built. It would stop a key whose operator has replaced a long deferred run. |
| Name a run by its ends | Not built. A replica would have to trace the run through headers that it may never get, and a relay could not strike out single blocks. |
| Ask in parts, the lowest 32 first, each with a new salt | Chosen. Replicas and the wire do not change, and it shares the fresh request that follows a missing version. |

One number records the progress. A block below it that is replaced later was in a stretch when its part was asked for. A missing version that comes starts the parts again.
The highest base is kept from part to part, so that the receipts cover no more pending blocks than they prove.
The cost is one more round of receipts for every 32 replaced predecessors, paid by each block while they are retained. It was not timed.
`TestALongRunOfDeferredAndReplacedPredecessorsStopsNoKey` replaces 70 blocks, of which peers defer 69 for good, with and without a sentry.

## A confirmed sibling

No seed showed the next case, which came from asking where else a number stood for a block. The first unconfirmed number followed the highest confirmed one, whatever its branch.
So replicas at a checkpoint confirmed a block whose parent was an unconfirmed sibling with no copy (`TestAConfirmedSiblingDoesNotStandForAPredecessor`).
It now goes back over the numbers that have several versions. A confirmed lineage would be more exact, but an earlier run leaves only a number and a hash, and such replicas fetch from the lowest fork anyway.

## Below the producer's base

Seed 9500433 confirmed block 33 while block 21 had two copies of three. The key had forked at 18. Its node then began anew at a checkpoint, with base 24, and fetched all below it because of the fork.
But its Confirm stopped at the base. The replicas held the other branch's 18 to 21, so they had no hole, and vouched while they were still fetching this one from the top down.

The guarantees called that a limit, though the producer held the very blocks. Reading found two more cases. Each of the three failed in `belowbase_test.go`, and fails again without its own change.

| case | copies before | option | result |
| --- | --- | --- | --- |
| The producer holds the predecessor | 0 | Send `linked` as 0 | Not built. A version below the base that is lost or deferred would stop the key. |
| | | Trace the branch as far as the node holds every number | Chosen. Replicas and the wire do not change. |
| The same, and the replicas are at checkpoints | 0 | `pending` goes down over the held blocks inside the window | Chosen. |
| Only a contact holds it | 1 | The producer first fetches all that it skipped | Not built. Its first publish would wait for an hour of blocks, though nothing forked. |
| | | A replica seeks by hash what it lacks below all that the request names | Chosen. Only the replica knows that the version is missing. It shares the producer's search, and remembers one in vain. |

The 300 fresh schedules from 10100001 pass. A replica searches only if it lacks a named version, so an unforked key sends no more questions.

A fourth case was left: the producer and its replicas all begin at an unconfirmed block, and one other node has the earlier ones. Block 41 was confirmed after 0.3 s with one copy of block 1.
Such a producer now sends a `pending` below its base, and a replica that has skipped those numbers goes on with the same search below its own. So an unforked key does search there, until its first confirmation.

| predecessors to fetch | the first confirmation |
| --- | --- |
| 40 | 3.7 s |
| 1,200 | 105 s |
| None, since their holder has died | 2.8 s |

Those blocks had 100 bytes. To fetch them in bulk would be quicker, and was not built: a replica would then fetch the whole window, though others with a full history had confirmed the block at once.
The same 300 schedules pass.
