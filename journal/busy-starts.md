# A start on a busy machine

## The problem

With 2,000 real nodes on 100 two-core machines, some nodes were ready late in each of three runs. In one, most nodes of the slowest machine were unready
for a minute or to the end, and had used twice the CPU of the others. The median node had made 1,630 handshakes, where `920cbc4` made 854.

The simulator had not shown it, because it does not charge for joining. For the figures here we patched it to: `scarceFrom` returns zero, and the starts are spread
evenly over 30 s. The run is `larkspur` with `--nodes 1000 --per-machine 20 --slow-every 4 --slowdown 2`, on one seed.

## Three causes

1. **The node asked for addresses that it then had to dial.** A [roll call](quorums.md) dials every address that the node is sent, and the table asked for 48 in each
   cell, to keep 12 at most. A longer start saw more such searches. The promise says whom a start must ask, and not how many addresses it must collect.
2. **It answered Hellos whose callers had given up.** The allowance for key exchanges refills with time, so a long turn earned a longer one.
3. **A long turn counted as a standstill.** That empties the start's table and asks everybody again. In one log the node began afresh every 10 to 16 s, and never counted an answer.

## What each change gains

Simulated. Each row includes those above it. Times are from a node's start until it is ready.

| change | unready 40 s after the last start | p95 | handshakes a node | stray handshakes a node |
| --- | --- | --- | --- | --- |
| none | 201, after 60 s | never | 739 | 539 |
| A start, and a node that lags, seeks 3 contacts a cell | 54 | 14.8 s | 531 | 269 |
| Idle sessions and unfinished handshakes last longer where nodes lag | 46 | 13.3 s | 520 | 269 |
| The clocks are read inside a turn | 0 | 12.0 s | 488 | 208 |
| A node that lags drops Hellos that have waited | 0 | 12.1 s | 490 | 139 |
| *Only* the clocks are read inside a turn | 3 | 28.5 s | 673 | 421 |

The simulator overstated the third cause. It read the clocks once a turn, where the real driver already read them for each batch of incoming datagrams, and lacked only
a reading while it sends. So the real nodes lay between the first row and the last. Their records do not say why a node was unready, so we have no count of real standstills.

With `--slowdown 3.5`, 36 nodes were unready 40 s after the last start. The number was still falling, and no node that had been ready became unready.

On idle machines, with 1,000 nodes and no votes, simulated:

| | `920cbc4` | before | after |
| --- | --- | --- | --- |
| handshakes a node | 540 | 756 | 501 |
| flows through a NAT at its peak, median | 184 | 316 | 208 |
| block p95 | 0.390 s | 0.394 s | 0.392 s |

Real, 240 nodes that join within 5 s on two cores, two runs each. The host was busy with other work, so these runs show little more than that the collapse exists.

| | before | after |
| --- | --- | --- |
| nodes that never got ready | 0, 13 | 0, 0 |
| times that a ready node became unready | 0, 61 | 4, 0 |
| handshakes a node | 275, 433 | 244, 213 |
| block p95 | under 0.9 s, no block arrived | under 1.2 s, 0.88 s |

The cost is that a node relays with three contacts a cell until it is ready, and asks fewer strangers for their blocks.

## Not chosen

- **A longer standstill for a node that lags.** It would miss a real pause of up to 11 s. Reading the clocks more often misses none.
- **A fixed low rate of handshakes for a node that lags.** A bootstrap node lags just when most nodes need it. Dropping by age uses whatever time it has.
- **A window on a start's questions.** At 32 to a round trip of seconds, 400 peers take longer than asking all at once. None of these three was built.
