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
- Nodes on old disks can confirm a sibling of a number that has left retention elsewhere. That it cannot spread is a stated bound. The test counts these.
- It took a retry that puts back a lost header unchanged for a reused number.

## 5,000 fresh seeds

At `cc0ba0d`, `-first-delivery-schedule 100001 -delivery-schedules 5000` took 451 s on six cores, and 21 seeds failed. The others confirmed 215,688 blocks,
27,503 of them for a number that had one already. No block came twice unmarked. Four confirmed siblings of expired numbers were not owed.

| seeds | what happened | state |
| --- | --- | --- |
| 100294, 100550, 101011, 103210, 104121, 104531 | The retry above. | The test is corrected. |
| 100452 | A restarted node held blocks below its checkpoint, and compared no forks there. A reader lost a block. | Fixed. |
| 104424 | A reader accepted a gap for a lost block. It never got the replacement, which expired while its consumer was away. | Open. |
| 101903 | A stream waited 40 s at an expired block, with no gap and nothing later. | Open, not traced. |
| 103393 | The key's node had its base above blocks that were lost everywhere, and confirmed nothing more. | Open. A base would have to fall again. |
| 101139, 103615 | The key's node began at a checkpoint above every header, and refused to publish. | As documented. The test's operator does not restart it, as the error advises. |
| 100027, 100750, 102225, 104316, 104966 | A consumer kept blocks after all were acknowledged. | Open, not traced. |
| 100697, 101628, 103337, 103492 | A caller still waited at the end. | Open, not traced. In seed 1696 that was a retry of an expired block, behind a sentry that still held it. |
