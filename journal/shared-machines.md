# Shared machines in the simulator

**Problem.** Three times the simulator said that all was well, and [real machines](real-machines.md) with 18 or 20 nodes each
then collapsed. `--slowdown` gave each node a slow processor of its own. It had no neighbours to wait for, and no packet cost
anything outside the node, though on those machines packets take nearly as much CPU as the nodes do.

## The model

A machine has cores, and threads that take turns on them by weight. A node with `--slowdown` alone is the same thing with one core and one node.
The core's code runs in an instant when its thread gets a core. The thread then works off what that turn was charged, in slices, and
each datagram leaves when the work before it is done. So a kill in mid-turn loses the rest of the datagrams, and a pause holds them back.
Nobody tells a node that it is late: its timers fire late. One worker runs all of a machine's nodes in order of time, so a seed still gives one result.

**What a packet is.** With `--host-mtu 60000` the shaper puts consecutive datagrams for one node, from one write, into one real packet. The model
charges for exactly that. The reported *send* counts a peer once in a turn, even if its datagrams are not consecutive.

| choice | the alternative | why |
| --- | --- | --- |
| A packet's cost is paid in the turns of its sender and its receiver. | The prototype had a tunnel process with a queue, which charged for each datagram. | Real packets are whole sends. A tunnel also needs a weight, a queue limit and a rule for drops, none of which was measured. Paying in the turn needs none, and a late machine sends less. Not built for packets, so not compared. |
| Machines differ in speed by a factor of two unless `--slow-every` says otherwise. | Equal machines. | The real ones did. At 400 nodes on 20 machines it hardly matters: a spread of 1.5 gave 1.34 s against 1.35 s. |
| Two fitted factors, for the owner and for jobs. | One. | System calls and wake-ups are dearer on a virtual machine than arithmetic is. |
| The checker gets no excuse for processors. | Excuse a saturated machine. | A collapse saturates every machine with its own repair, so that excuse would cover the very fault that we look for. |

## Calibration

All on the product code of `920cbc4`, seed 1, one run each. The costs of a packet and a megabyte, and the spread of speeds, were measured on the real machines. The owner's factor
was fitted to 2,000 nodes on 100 machines and the jobs' to `vote-storm`. Every simulated run had a warm-up of 6 s in place of 15 s, and the one with no votes lasted 18 s in place of 30.

| run | real p95, s | simulated | error | in the fit |
| --- | --- | --- | --- | --- |
| `larkspur`, 2,000 on 100 | 2.25; promises 2 and 5 broken | 2.76; the same broken | +23% | yes |
| `vote-storm`, 1,000 on 100 | 4.19; 91% of votes | 3.84; 91.4% | -8% | yes |
| `larkspur`, 1,000 on 100 | 0.64, 0.69 | 0.57 | -14% | seen with earlier factors |
| `larkspur`, 400 on 20 | 1.01, 1.07 | 1.23 | +18% | seen with earlier factors |
| `larkspur`, 2,000 on 100, no votes | 1.09 | 1.07 | -2% | held out |
| `larkspur`, 10,000 on 500 | 12.6 | not run | | |

CPU for a node and block is 101 ms at 1,000 nodes, against a real 131, and 97 against 110 at 400.

The steps of the fit, with runs shortened in various ways:

| owner, jobs, packet in ms | 400 on 20 | 1,000 on 100 | 2,000 on 100 | `vote-storm` |
| --- | --- | --- | --- | --- |
| 2.7, 1.5, 0.20 | | | most blocks never arrive | p50 8.8 s, 53% of votes |
| 2.2, 1.5, 0.14 | 1.35 s | 0.60 s | 3.58 s | |
| 2.2, 1.3, 0.14 | | | | 4.53 s, 91% |
| **2.0, 1.3, 0.14** | 1.23 s | 0.57 s | 2.76 s | 3.84 s, 91% |

**Wrong guess.** We first fitted the totals of CPU time: 131 ms for a node and block, and 0.65 cores of packets at twenty a machine. That is the first row, and it collapses
where the real machines did not. Our reading, not tested: some real work is steady, such as the lab's streams of votes, and real packets get cheaper when they queue. In the model
nearly all cost grows with the sends, which is what feeds a collapse. So the fitted model uses less CPU than the real machines did.

## What it does not predict

- **The cliff is steep, and chaotic.** With 400 nodes and a quarter of the machines half as fast, `--slowdown` 0.9 gave 1.7 and 2.7 s on two seeds; on three, 0.95 gave
  2.4, 9.1 and 26.9 s, and 1.02 gave 25 to 34 s. Real runs of 2,000 on 100 gave 6.2, 2.1 and 2.3 s. One figure near the cliff is good to a factor of two at best.
- **Size.** A real node costs more in a large network, and its tunnel has more peers. The model has only the extra messages. 10,000 nodes on 500 machines were not simulated.
- **The first blocks.** At 10,000 real nodes they were the worst. The model has no cost for fresh memory, and at 2,000 nodes its later blocks are the worst.
- **Packets of 1,500 bytes,** garbage collection, and the lab's own process.
