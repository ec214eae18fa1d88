# Claims that nobody served were waited for twice, or for as long as other blocks came

**Found by** the random schedules 569h, 1227, 1687, 72000134f and 72001224f.

## How it showed

A node that lacked nothing in reach was ready from 0.1 s to 18 s late.

## Cause

A peer that first answered after the wait for answers was asked for its blocks at once, but its 5 s began only when the others' had run out. And the claim of a peer that had gone stayed open as long as any other block kept coming.

## Fix

A latecomer's 5 s run from its answer, and bytes renew them as for any other. A peer whose session has ended holds the start for 5 s from its recall. Its answer still does not count towards the quorum.

## Test

`TestALatecomersTimeToServeRunsFromItsAnswer` and `TestStartsThatWereOnceLate`. 1687 had begun to pass by a shift of its timing, so it shows nothing.

## Other options, and wrong guesses

These relatives are left, since each shorter wait could make a node ready without a confirmed block:

| schedules | the start waits for |
| --- | --- |
| 2028 | A mute peer that is still heard, while other blocks keep coming. It may be an honest one that is losing a race for the link. |
| 2034 | The refs and rivals of a corrupting standby. Counting an honest peer's answer though rivals that it lacks are awaited formed the quorum 6 s sooner, but the start ended only 0.13 s sooner. That change was not kept. [Another](start-waits-for-an-empty-push.md) has since fixed it. |
| 99100468 | A block that its corrupting producer pushes late in the start. A producer that lost its disk pushes old blocks too. |
| 35044a, 72000109f, 72000126f, 72000149f, 72000301f, 81000055f | Blocks of a greedy producer that are still within the burst, and are arriving. The checker knows when they were published, and takes the node to lack nothing. The node has no proof. |

## Cost

None.
