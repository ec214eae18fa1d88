# One queue for the pull

All figures are simulated. An `f` marks a seed of the random schedules with `-full-size`.

## The problem

Live and old blocks had a scheduler each. The live one went block by block, and the old one peer by peer. Catch-up yielded to a push by three shares
that had been tuned apart. Blocks still came late on slow links, after long partitions, and where one holder had what everybody lacked.

We traced about fifteen seeds with two scripts over `-messages`: shreds, Pulls and refusals for each block and second, and for each sender the share of
its shreds that nobody had been sent before. A throwaway log of the fetcher's rounds gave its rate and queue.

| what the traces showed | seeds |
| --- | --- |
| The pace was three times the arrivals, so it held nothing back. Only a loss of 35% limited it, and random loss then kept it at the demand: 7 Mbit/s on a gigabit. | 63718f |
| A push and a pull overflowed one slow link together, and half of what was sent was of no use. | 77300033f |
| The only holder spent its budget on stripes that were out already. In one second 160 of its 4,065 shreds were new. | 50379f, 210200f, 151000058f |
| Fair deadlines were reckoned at the downlink's rate, so where the holders were slow a greedy producer's never ran ahead. Its begun blocks then passed all others. | 72000930f |
| Headers are listed newest first, so the newest old blocks took all the open places. | a return to the fast chain |

## The roofline

A shred carries about 88% payload, with its headers and its part of the proof. So DSL takes at most 44 Mbit/s of blocks, and the checker's 70% leaves a fifth for
everything else. A node that joins needs four round trips before its first shred: a handshake, heads, a list and a Pull.

On the far link, with 550 ms, that is 2.25 s. A backlog of 54 MB then takes 8.3 s at 60 Mbit/s, and its last gaps one more round trip: 11.1 s, at 70%
of the link. So `FarJoinersWithABacklog...` cannot pass by any order or pace. It needs a round trip less at the start, or parity for old blocks.

After a partition the first request left 1.8 to 2 s after the link was back, when the next live block showed the way. On DSL, backlogs that take
8 to 9 s are then late whatever the pull does. That wait belongs to the overlay.

## What we built

- **One loop.** Each open block in turn gets what its holders can fill. The two kinds still open apart, since a backlog must not keep a live block shut.
- **One clock.** Requests take time on it, and so does everything that arrives unasked. That replaced the shares.
- **A limit that follows queues** as well as loss, in rounds of 100 ms.
- **A holder that is short sends other stripes than were asked for.** Earlier releases take any shred that has a proof, so it helps them too.

| `BenchmarkCatchUp`: share of the downlink, slowest live block | before | after |
| --- | --- | --- |
| 2 peers of 100 Mbit/s | 83.8%, 0.48 s | 84.9%, 0.48 s |
| 40 on the reference links | 83.2%, 0.92 s | 83.3%, 0.63 s |
| the same, rate not configured | 83.8%, 1.22 s | 85.1%, 0.92 s |
| 16 of 250 Mbit/s | 84.0%, 0.84 s | 86.5%, 0.64 s |
| 16 of 20 Mbit/s | 78.9%, 0.97 s | 78.0%, 0.97 s |
| a gigabit | 76.1% | 74.0% |

Those are from before the last changes to the limit. The gigabit loses at its start, where the pace triples each second round trip.

| change | measured on | before | after |
| --- | --- | --- | --- |
| other stripes from a short holder, with the one loop | copies that a 10 Mbit/s holder sends to 12 askers | 1.79 | 1.29 |
| older headers take the places of blocks not yet asked for | a return to the fast chain: by how much a block was younger than a later one | 27 s | 7.6 s |
| the limit falls on while a queue stands | the same run: median live block, and missed blocks | 0.65 s, 10.9 Mbit/s | 0.49 s, 7.7 Mbit/s |
| turns by bytes, and no passing for begun blocks | the late block of 72000930f | 21 s | about 10 s, still marginal |
| old blocks that are nearly whole pass live ones | 63256f, where one lacked three shreds for 18 s | 27.6 s | passes |
| the poll before a resumed push ends at four offers | p95 of `interrupted`, 300 nodes, two seeds | 2.40, 2.42 s | 2.26, 2.21 s |

The third row is a trade-off, and we chose the live blocks. The second and third were measured in one run. Before all this it had 0.66 s and 9.4 Mbit/s.
In it the downlink is over 95% full from 0.4 s after the start. Pushes and votes take about 41 of its 50 Mbit/s among 20 nodes.
After 59 minutes away the newest missed block expires in 90, so the node needs 13.1 Mbit/s and has 7.8. Only a smaller push can give it that.

## What failed

- **A clock for each kind.** Live requests ignored pushes, and catch-up paid for both: 450 ms of debt while the link stood idle.
- **The least wait of a round as the sign of a queue.** A new peer's first answer always has none, so a queue of 500 ms went unseen.
- **Cutting to one round's arrivals.** A peer that died in mid-answer set a gigabit to 262 kbit/s for 12 s (7647f). Peers that sent proofs and no shreds did
  the same, and so did a flickering link. Now the best of six rounds counts, an answer without a shred is no evidence, and a lossy round is measured while busy.
- **A quarter of the link for the pull, whatever else arrives.** In `fast-chain-faults` blocks were late all the same, and the p99 on DSL rose from 0.53 to 0.68 s.
- **Winning back the slowest links.** Of 1 to 3 Mbit/s, 76.9% ends in saved blocks in the mean of six runs, against 80.0% before, and the worst run has 70.6%.
  [Committing to a block at a fifth](alternatives/commit-at-a-fifth.patch) gave 79.4%, and with [shallower cuts](alternatives/shallow-cuts.patch) 81.2%.
  The first made one fixed seed late again and the second four. We did not trace those, and kept neither.
- **Believing one peer's queue.** Each cut lowered the arrivals, which justified the next: 100 Mbit/s to 4 in 6 s.
- **Keeping an old block with its first peer.** A far peer got a block while the near one's window was full, and each change left a gap as long as their round trips differ.
  A quicker peer may now join. Such gaps still cost about 8% on DSL. A clock in arrival time might close them, and was not built.

We guessed that slow links idled. They were full, as [before](slow-and-lossy-links.md). What they lose now is the first stripes of each push, which leave before Done arrives.

## Found on the way

- With three of 43 peers able to save, a confirmation came 36 s late (141003064): each request drew its peers afresh. Repeats now go to those that have lately sent
  receipts, and to the other contacts in turn. Asking only three of the former was not enough, since peers whose disks had filled since crowded out the rest.
- Joiners that cannot reach each other were held to the trickle, since blocks earned only for the members of their time. The difference is now lent, and
  earned as it is spent. Crediting it at once would have paid for every moment in which a table is half filled.
- The window after which a cut-off majority accepts a gap began at a poll that came by chance, 22 s to 3 min late. Its test failed on half of all random streams.

## What is left

**We could not show that fewer schedules fail.** Of the 1,500 at full size from 63000, 15 failed before, and 7 of those passed in a late build, which had both of those patches. Several of them guided the work.
The sweep was repeated only in part, and not on the last code: the first 750 had six failures before and four after, two of them new (63068f, 63253f).

| seeds | cause |
| --- | --- |
| 63350f, 64277f, 64278f, 64286f, 64427f, 64469f | A start is late. Each has a greedy producer, so we take them for [its burst](marginal-schedules.md#not-fixed-commonest-first). |
| 63410f, 92000053f, at times 72000645f | A link of about 3 Mbit/s is full, of the first stripes of pushes or of blocks that only look young. |
| 72000930f | A greedy producer's pushes fill all uplinks. It takes 10.3 to 10.7 s, or passes, with any change of timing. |
| 50379f, 210200f | A swarm under loss passes each stripe on in several round trips. |
| 63168f, 142001459f | A block's mean upload. Not traced. |

| scenario | before | after |
| --- | --- | --- |
| `long-partition`, 200 nodes, seeds 631 to 633 | late on all three, by 2 s or more on one | late on one, by under 1 s |
| `outages`, 150 nodes, the same seeds | a late start on one | every promise kept |
| `fast-chain-faults`, 300 nodes: p99 on DSL, and of the worst node | 0.79 s, 2.6 s | 0.54 s, 1.0 s |
| `interrupted`, 300 nodes, p95 | 2.45, 2.44 s | 2.24, 2.22 s, and 2.42 s on a third seed |

The second column of `fast-chain-faults` includes changes to the push. Restarted DSL nodes still get their last missed blocks after 10.3 to 10.6 s. Their links are 98% full from the start, and for 7 s
about 45 of the 50 Mbit/s come unasked by the pull. We think that the rest beside the push is the recovery of the vote window, which would have to wait for the blocks.

Among members that relay nothing, one or two seeds of six still starve honest nodes, and which ones moves with each change.
