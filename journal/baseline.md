# The baseline: textbook Kadcast

Tag `baseline`, commit `73d3b3396f802eadba8f8a0ef82beeb8c19e3c23`: the first on which the textbook
rule ran end to end on real processes. Striping was written alongside it, so that commit already has
a first `striped` as its default. The baseline is that commit **with `--strategy classic`**.

A node collects a whole block with 20% parity, checks it, and queues whole copies, first in, first
out, for beta random contacts in each lower bucket. It is not tuned, and enforces no upload bound.

`larklab run scenarios/known-links.toml --nodes 100 --strategy classic --json`, real, on 32 cores that
were 91% busy with other work (the shaper ran 32 ms late at p99):

| | |
| --- | --- |
| latency p50, p95, p99 | 1.69 s, 3.62 s, 4.41 s (floor 0.30 s) |
| nodes whose own p95 is over 1.5 s | 100 of 100 |
| missed | 0 of 1,980; every delivery fetched, hashed and in order |
| upload, mean | 5.73 block sizes, of which repair 0.46 |
| relays' mean in the worst block; busiest relay; busiest producer | 6.88; 34.4; 35.0 |
| verdict | exit 1: promise 4 broken 249 times, the others kept |
| cost of a node | 295 ms of CPU a block, 339 MB resident at p95 |

**Wrong guess.** We expected it to miss the 10-second promise too. It does not, because a node that
hears of a block pulls it from a neighbour rather than wait for a slow delegate. That also flatters its
latency: the pull is ours, not the textbook's.
