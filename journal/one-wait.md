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
