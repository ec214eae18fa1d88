# One type of wait

Four hangs of `dfdd41a6` had one root: activity renewed a wait. Routine polls renewed the one for trusted nodes, and repeated verdicts that for a claim. Each wait had decided afresh what renews it.

## The type

`env.Wait` has a beginning and a count of progress. Only a count above all earlier ones renews it, so a repeat cannot. Its owner can leave out time in which the node itself was in the way.
It counts [from the end of the turn](bugs/wait-begins-in-the-past.md) in which it began.

| wait | its count |
| --- | --- |
| For named blocks, those of latecomers, overdue ones, and a key's hole | Bytes, each of which counts once |
| To gain on overdue blocks | The fewest bytes lacked so far |
| For the trusted nodes' lists | Parts of a first answer that tell something new |
| For an application that defers blocks | Missed blocks saved |
| For the answers of other peers, recorders and surveys | None: they are never renewed |

## What a start waits for

Each review of an initial sync notes one `catchup.Awaited`, and the notes `not_ready` and `catching_up` give it. Their codes are unchanged, since programs read those.

## The schedules

Each of the hangs had a test of its own case, and no random schedule asserted their roots. The simulator's schedules have no judges, seals or small stores, so the two new ones run in the chain's test world.

| invariant | schedule | fail on `dfdd41a6` | fail today |
| --- | --- | --- | --- |
| A start that has a quorum, and learns nothing new for 15 s, is ready, unless its status names its own disk, limits or judge. | `ProgressThroughRandomFaults` | 16 of 100 | 0 |
| A producer's lowest lacking block is saved within 15 s of a holder being in reach, unless it is judged out or has no room. | the same | 5 more | 0 |
| The same input costs at most twice as much beside hundreds of pending blocks, thousands of members and former keys, and a long fork. | `WorkThroughRandomHistories` | 4 of 5 | 0 of 6 |

For `dfdd41a6` they were copied into its tree. There any limit in the status excuses a start, since it does not say what it waits for.

The third counts allocated bytes over ten seconds, since time would make it flaky. So it misses a scan that allocates nothing, and one long turn among many short ones.
It found two cases when it first ran: [a trusted node's statement](bugs/trusted-node-restates-every-key.md), and a lookup in the store for each pending block at each retry.
That lookup now happens only once the disk has lost a block. The retry still compares the headers of up to 4,096 pending blocks in memory.
