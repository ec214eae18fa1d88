# Idle relays, and a top-up during the push

Models made the prototypes, this work and all its measurements. Every figure is simulated, and in seconds unless it has a unit.

## The problem

When a fifth of the nodes crash and a fifth relay nothing, blocks of 32 MiB took twice their calm time, block after block. Blocks of 1.5 MB took up to 1.25 s, from 0.35.
We traced, for each node and block, how many stripes came in each 50 ms, and what each relay was handed and spent. A gigabit carries 311 stripes in that time, and weak neighbourhoods got 40 to 110.

1. **Senders do not learn.** Each producer has other first delegates, and each of those meets a last-hop relay once in many blocks. So every block lost as much as the first.
2. **The top-up waited for the push to end,** which is 0.4 s late in a wide block. It was then paced as if the lost stripes had used the downlink, and mostly dropped by `mayPushLate`.
3. **Weights were set for 1.5 MB.** A spare stripe was as likely to go to 100 Mbit/s as to 10 Gbit/s. A backbone gave stripes away once it had sent four block sizes.
4. **The producer was given last-hop work.** Its spare stripes wait for all other live data, so the supply of the whole network stopped while it served one neighbourhood.

## What the prototypes had found

| prototype | result | what became of it |
| --- | --- | --- |
| Every node tells all its contacts which neighbours are idle, from 4 MiB on | Blocks after the fault: 1.13 and 1.40 became 0.95 and 1.08 (120 nodes, two seeds) | Senders ask instead. Contacts are chosen by claimed uplink, so unasked reports can be bought. It also needed 600 stripes, and a block of 1.5 MB has 88. |
| Believe 4 Gbit/s | 1.11 and 1.21 | The limits on rates grow with the block. |
| Share a wide block by uplink alone | No clear gain | Not taken. |
| Segments of 2 MiB; neighbourhoods of 96 | Calm blocks took 1.28 and 1.52; `fast-chain` went from 0.360 to 0.565 | Not taken. [The sibling helps](help-from-the-sibling.md) instead. |
| The top-up waits for relays | Worst block on the fast chain: 1.06, 0.62, 0.65, 1.14 became 0.77, 0.60, 0.62, 1.09 | Taken, but see [the mean](#wrong-guesses). |
| Race the spare stripes | 0.57, 0.62, 0.53, 1.20, and a calm upload of 1.63 for 1.31 | Not taken. |
| Pull when starved | 0.58, 0.51, 0.46, 1.02, with the race | Taken. |

## The design

One observation serves both sizes: stripes leave in order, so a hole behind the front of the push is a loss. In a small block the front passes at once, and that is the old review at the end.
In a wide one it gives a running measure of the loss, which starts the top-up and sets its pace. Only while there are holes are neighbours held to their share.
So a calm network, where far relays rightly get nothing, has next to nothing to report. [The protocol](../docs/protocol/push.md#idle-relays) has the rules.

A node's own neighbourhood is a random sample of the network. So it asks about the others when its own has changed, and needs no timer.

## How it was measured

A wide block costs the simulator 12 million datagrams at 500 nodes. So **the wide runs here use shreds of four times the size, four to a stripe, and no votes.** The stripes and the bytes on the wire are the same, and
the cost for each datagram is a quarter. Before the changes, such a run had a p95 of 1.59 s with true shreds and 1.80 with large ones, though the latter had the waiting top-up already.

## Each change by itself

The p95 of each block at 250 nodes, seed 1: one that the faults just miss, the one that they hit, and three after. The two ends of a block still took 0.30 s then, and take 0.06 now.
[The switches](alternatives/idle-relays-switches.patch) are in the variable `X`.

| | blocks |
| --- | --- |
| None but the waiting top-up | 0.90, 1.64, 1.85, 1.97, 1.26 |
| All | 0.89, 1.30, 1.26, 1.01, 1.07 |
| Without worth (`noworth`) | 0.86, 1.54, 1.13, 1.20, 1.27 |
| Without the top-up during the push (`noahead`) | 0.88, 1.56, 1.61, 1.11, 1.08 |
| All, and the plan leaves out lost stripes and the dead, and no redirect for the mean | 0.88, 1.26, 1.03, 0.91, 0.98 |
| And busy senders inquire, and recall stripes | 0.89, 1.14, 0.93, 0.94 |
| That without suspecting the silent, and with holes overdue sooner (`nomiss,spread=0.5`) | 0.88, 1.18, 1.04, 1.03; upload 1.90 for 1.65 |
| Not kept: audits of early stripes come sooner (`early`) | 0.88, 1.14, 0.91, 0.94 |

Later, with the short ends, dividing the surplus by the fifth root of the width took the upload from 1.66 to 1.62 and left the p95 at 0.76. We took the fourth root.
Sparing the producer the last hop was not measured alone.

The worst block's p95 on the fast chain under the same faults, at 300 nodes without votes:

| | seed 1 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- |
| Before | 1.20 | 1.25 | | |
| Worth and the waiting top-up | 0.53 | 0.95 | | |
| Later, with thin tables and time for far relays | 0.63 | 0.96 | 0.58 | 0.70 |
| That, and pull when starved | 0.59 | 0.78 | 0.59 | 0.70 |
| Or, spare stripes by up to 250 Mbit/s and no redirect for the mean | 0.68 | 0.81 | 0.57 | 0.61 |

The last row took the relays' mean to 4.8, of the 5 allowed. We kept only a limit of 100 Mbit/s. One seed's worst block moves by 0.2 s with any change, so only the first step is beyond doubt.

## Wrong guesses

- **Holes are not all losses.** At first a neighbour was charged as soon as 13% were missing. Far relays, whose stripes go there and back, were then shunned on a calm network: 7,000 recalls in four wide blocks.
  Giving each its round trip left 460 in three. A fifth in place of 13%, and counting stripes that came unchecked, took the calm fast chain from 202 sends a node and second to 163. It had 158 before.
- **Idle and silent is not dead.** A home node pushes nothing and has nothing to say. It was suspected, left out of the last hop, and took 0.5 s longer than its neighbours. Now it is asked first.
- **A top-up that reaches far is not always a small one.** The prototype counted a copy as at most a wide push. With 12 of 15 nodes restarting, 3 runs of 400 then broke the relays' mean, by up to 7.3 for 5.
  It now counts so only among several neighbourhoods and with 96 spare stripes, and none of the 400 fails. A large network in a partition was not swept.

## Where it stands

The aims were a p95 of 0.80, a worst block of 1.05 and an upload of 1.6 on the wide chain, and 0.65 without its faults; 1.5 with liars; a worst block of 0.75 on the fast chain; and 0.80 under a hostile third.

| scenario | nodes | seed | p95 | worst block | upload | |
| --- | --- | --- | --- | --- | --- | --- |
| `wide-chain`, as it is | 100 | 104 | 0.773 | 0.88 | 1.58 | Every promise is kept. |
| `wide-chain`, large shreds, a drain of 2 s | 500 | 102 | **0.825** | 0.91 | 1.55 | The four blocks before the faults: 0.59 to **0.74**. |
| | 500 | 103 | **0.808** | 0.94 | 1.58 | The four blocks before the faults: **0.67 to 0.70**. |
| `wide-liars`, large shreds, six blocks | 200 | 101 | 0.942 | 1.07 | 2.01 | |
| `hostile-third`, a drain of 3 s | 500 | 101, 102, 103 | 0.753, 0.695, **0.841** | 1.03, 1.02, 1.17 | 1.93, 1.92, 1.90 | |
| `fast-chain-faults`, nine blocks, no votes | 500 | 101, 102, 103 | | 0.749, **0.789**, 0.626 | 1.77, 1.75, 1.69 | |
| The same, 20 blocks with votes | 300 | 104 | 0.531 | 0.72 | 1.82 | Restarted nodes lacked votes 3 s later, when the run ended. Not traced. |
| Calm `larkspur`, no votes: before, after | 300 | 7 | 0.390, 0.389 | | 1.31, 1.31 | |
| Calm `fast-chain` | 300 | 7 | 0.348, 0.351 | | 1.30, 1.30 | |
| Calm `small-blocks` | 200 | 8 | 0.357, 0.352 | | 1.82, 1.84 | |

A run of the wide chain with seed 101 was ended for its memory, 15 GB. An earlier one at 250 nodes had a worst block of 1.25, before the producer was spared the last hop.
The first run with liars gave 0.87, but their claims had not spread, since pings are rare. They now boast from their start.

**What stands in the way.**

- **Weak pairs.** In seed 102, three pairs of siblings were weak together. They got 130 to 170 stripes in 50 ms, which is all that their uplinks send, and that alone is 0.55 s for 31 MiB. The slowest blocks after the hit one
  are those after the dead return, when the members are a quarter more and the mute are still mute. Only help from beyond the sibling can shorten that.
- **The producer.** One copy takes a gigabit 0.29 s, and strong neighbourhoods wait for it: 220 to 260 stripes in 50 ms.
- **The first block after a hostile third turns** takes 1.0 to 1.2 s. Nobody can name a relay before a block has come short. It is one block in 15, so its faster half decides the p95.
  Without votes, which reveal the mute class sooner, it took 1.7 s in an earlier build.
- **Networks of three hops,** above about 1,300 nodes, have delegates that no inquiry reaches. None was run.

## What might do nothing

Each was switched off alone, at 200 nodes without votes, on one seed. The figures are the p95 and the worst block's.

| off | fast chain with faults | hostile third, five blocks |
| --- | --- | --- |
| Nothing | 0.426, 0.46 | 1.02, 1.20 |
| The classes' record from the neighbourhood | 0.436, 0.51 | 1.16, 1.35 |
| Audits | 0.441, 0.51 | 1.08, 1.25 |
| Recalls | the same run | |
| The limit on a delegate's downlink | the same run | |

Worth has replaced neither the classes nor the audits. Recalls are for wide blocks, and the limit for slow downlinks, which these runs lack. So nothing was deleted. The other scenarios were not run so.
