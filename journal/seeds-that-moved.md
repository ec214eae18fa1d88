# Fixed seeds that moved

A model ran CI's sweeps while the last changes to the push, TCP, the overlay and the starts came in. All figures are simulated.

## A wrong answer: a newcomer hid a lag

283101425 had been marked as open: a node that does not list a producer stayed ready 0.4 s too long. Its two peers both had the block. One had only just joined, and then died, so its last answer stood for 3 s more.

The first guess was that a dead peer keeps its say for too long. But that answer named the block. It did not count because its sender had held *nothing* for long, and one of two is not most.
For a listed producer, any holder counts once the block has been missed for long. Now the same holds for an unlisted one, once it has been reported for 7 s. `TestANewcomerDoesNotHideTheLagOnAnUnlistedProducer` fails without that.
The price is that a peer which reports a stranger early makes later holders count at once. They still have to be most of the peers.

## What moved

| test or seed | moved by | cause | now |
| --- | --- | --- | --- |
| 2162, a start that is 3.2 s late | the idle dial rounds, `01a2860d` | The only holder of seven blocks corrupts them, and answers a pull every 2 s. The start ends 3.6 s after its last answer. This is read from the messages, and matches [the old cause](slack-in-the-schedules.md#traced-and-left-open). | A close call: it may be late, and fail in no other way. **That is weaker than before.** [Since fixed](bugs/failed-block-renews-a-start.md): the cause was another. |
| 25000191s, a mean of 6.18 for 6 | the [earlier repair](earlier-repair.md) | The old one: among four nodes, a delegate is corrupt. | It passes again since the next changes, by its timing only. |
| The known bug of 50 of 101 nodes passed | probably the overlay's last two changes | Not a fix. That side's samples are now right, as are those of 80 more restarts on five sides. | It is an ordinary test. The known bug has a random 58 of 120, where 16 of 16 restarts are wrong. |
| `TestANodeThatLagsDoesNotGather` | the new [promptness](slow-machines.md) | A regression: a node that lagged by 100 ms gathered votes again. | Fixed by its author, with the test unchanged. |

To find that side, nine were tried among 120 to 201 nodes, each with 48 to 50% of them and 16 restarts. On seven no start was wrong, and on two all were. Those two differ by one node.

## A pull that waits for streamed blocks

Seed 4 of `TestLargeStreamedBlocksDoNotMakeAPlainOneLate` is late again: one node on DSL has the first block after 11.2 s. It is now a known bug, which may be late and fail in no other way. **That is weaker than before.** The other three seeds are held to every promise.

It passes before and after the earlier repair, and fails with the later changes to TCP, the overlay, the starts and the drafts. Those were not told apart, and none is aimed at the pull.
The same seed [took 12.0 s](sweeps-after-the-redesign.md) at `d4720439`, so we take it for an old cause. But that run was never traced.

From 4 to 12 s the node is sent 6 to 9.5 MB of shreds a second, and sends no Pull and no Seek at all. When the pushes ease, it pulls 7 MB in two seconds.
So [the fix for this test](bugs/hints-shut-out-a-plain-block.md) does not make room here, and the pull does not get its tenth either. Why it asks for nothing is the next thing to trace.

A second reader has a likely cause, from the code alone. `countUnasked` leaves the pull no share beside a push of over two buffers, on the ground that only small pushes follow each other for good. Hints of 12 MB do too.
And `overdue` counts only a block that has begun. That reader takes both new marks for real faults that are left open, and not for wrong tests.

It has [since been traced and fixed](bugs/ended-push-starves-its-pull.md), and the seed is an ordinary test again.

## Fresh schedules

These mix votes, firewalls, trusted nodes and header versions. None showed a loss, a wrong answer or a panic.

| schedules | fail |
| --- | --- |
| 80 with streamed blocks, from 401000000 | 3, [since traced](fresh-schedules.md#features-together). In `401000042vrlstxu` and `401000077vrlstxu` the few relays upload 4.3 and 5.9 sizes for 3. In `401000005vrlstxu` a node is ready late, and casts are refused. |
| 12 with wide blocks, from 403000000 | 0 |
