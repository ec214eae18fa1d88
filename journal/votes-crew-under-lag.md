# The crew under lag

**Problem.** The crew [grew with the square of the lag](votes-losses.md#short-of-cpu), so that one slow relay would not delay a neighbourhood. On shared machines
that answered a want of CPU with more packets: [a node's batches went from 6 a second to 26](fewer-packets.md#under-load).

All figures are simulated: `larkspur`, 400 nodes, 20 a machine, one machine in four slow, 30 s and a drain of 20. Each cell has seeds 1, 2 and 3. Sends are of all kinds, for a node
and second. An idle network has 43.2.

| at `--slowdown 2.04` | sends | votes delivered, % | block p95, s |
| --- | --- | --- | --- |
| the crew grows | 72, 83, 87 | 98.8, 97.4, 90.7 | 6.0, 6.5, 6.8 |
| it does not | 56, 58, 79 | 99.6, 99.4, 91.1 | 4.1, 2.7, 9.6 |
| and the tick grows with the square of the usual lag, doubling at 50 ms | 56, 55, 74 | 99.6, 99.7, 91.9 | 4.1, 3.3, 9.3 |
| **or by four times the usual lag** | **55, 55, 66** | **99.7, 99.8, 94.9** | **3.5, 3.4, 4.6** |

On seed 4, which no choice was made on, the first row had 77, 96.8% and 3.1 s, and the last 55, 99.5% and 2.4 s.

| at `--slowdown 1.02` | sends | vote p95, s | block p95, s |
| --- | --- | --- | --- |
| the crew grows | 51.6, 51.9, 54.5 | 0.94, 0.98, 1.06 | 1.00, 0.99, 1.03 |
| it does not | 48.8, 47.6, 51.4 | 0.97, 0.96, 1.09 | 0.99, 0.98, 1.03 |
| **and the tick grows by four times the usual lag** | **47.5, 44.7, 48.1** | **1.07, 1.02, 1.23** | **0.99, 0.98, 1.01** |

The tick had grown only with a node's own lag. But the lottery leaves slow nodes out, so the relay is the one node that does not feel what its runs cost.

## The price

- At 1.02 votes come about 0.1 s later, and two of the runs lost 2 and 7 pairs in a million, where none was lost before.
- The case that the growth was built for, 60 nodes with a core each at `--slowdown 50`, is a little worse. Of six seeds the worst delivered 99.93%, against 99.986%, and the votes' mean p95 was
  3.3 s against 2.9. With neither growth one seed delivered 99.47%.
- `vote-storm` with the library's verifier, 160 nodes at 10 a machine, sends 10 to 23% less. Its block p95 was 0.70, 0.79 and 0.60 s against 0.60, 0.85 and 0.61. Before and after, one of the three runs left a node under 99%.

## What is left

At 2.04 sends are still 27% over an idle network's, and 52% on seed 3, where 10% was wanted. Of the 12 more on seed 1, batches are 3.5, other pushing of votes 2, polls and wants 3, and all but votes 3.
