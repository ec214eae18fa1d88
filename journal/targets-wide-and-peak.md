# The simulated targets of wide blocks, faults at peak and groups of votes

Each change had been measured by itself, often on a few hundred nodes, with large shreds or without votes. A model that wrote none of them measured them together at `74a1ab71`, on seeds from 9401, which nothing was tuned on.
Runs have 500 nodes and the file's own times unless the row says otherwise. A cell has one figure for each seed, and a target holds only if the worst meets it. A row with one seed is weaker evidence.
[Performance](../docs/performance.md#simulated) has the commands. Times are in seconds.

## Wide blocks

| case | target | result | |
| --- | --- | --- | --- |
| `wide-chain`: p95 | 0.80 | 0.732, 0.704, 0.783 | met |
| its worst block | 1.05 | 0.811, 0.820, 0.914 | met |
| at 2,000 nodes: p95; worst block | 0.80; 1.05 | 0.922; 1.100 | **missed** |
| upload; at 2,000 | 1.6 | 1.593, 1.596, 1.569; 1.578 | met, with no margin |
| promises | all kept | kept | met |
| without the faults, seven blocks | 0.65 | 0.605 | met |
| a node that returns after 4 s is level | within 4 | 3.17 and 3.26 in the mean, on 9402 and 9403. Two of 200 took longer, up to 4.33. | **missed** |
| and does not overflow its downlink | no drops | Downlinks' queues dropped 561,000 datagrams on 9401, for 100 such nodes. That counts every node. | **missed**, [as traced](late-on-fresh-seeds.md#the-return-to-the-wide-chain) |
| `wide-liars`: p95 | 1.5 | 1.443 | met, but see below |
| `larkspur`, over `977975b4` | 3% slower | 0.413, 0.439, 0.440 against 0.414, 0.442, 0.444 | met |
| `fast-chain`, for 12 s | 3% slower | 0.403 against 0.398 | met |
| `small-blocks` | 3% slower | 0.317 against 0.315 | met |

**At 2,000 nodes the faults cost more.** Its four calm blocks take 0.51 to 0.69, against 0.49 to 0.64 at 500. The eight from the fault on take 0.76 to 1.10, against 0.55 to 0.81, and repair is 0.15 of the upload, against 0.03.
That fits [the delegates of a third hop that no inquiry reaches](idle-relays.md#where-it-stands), but we did not trace it.

**The liars' target depends on the run's length.** Their first three blocks take 1.87, 1.60 and 1.44, and the next ones under 0.9. A run of seven blocks, which we made first to save time, had a p95 of **1.55**. The upload is 2.03.

## Faults at peak

| case | target | result | |
| --- | --- | --- | --- |
| `fast-chain-faults`: late arrivals | 0 | 0, 0, 0 | met |
| its worst block | 0.75 | 0.514, 0.617, 0.544 | met |
| its upload | 2.0 | 1.62, 1.64, 1.62 | met |
| `hostile-third`: p95 | 0.80 | 0.739, 0.727, 0.672 | met, though a slightly earlier build had [0.87 and 0.88](earlier-figures.md#faults-at-peak) on other seeds |
| calm `larkspur`: p95; upload | no slower; 1.35 | as above; 1.292, 1.291, 1.284 | met |
| `shared-links` with a queue of 100 ms, 2,000 nodes | 1.1 | 1.335, with an upload of 2.37 | **missed** |
| sessions at 1,000; at 10,000 nodes | 220 | 202; 204 | met on `larkspur` |
| `far-joiners`; `machine-faults` at 1,000; a stay of a minute: late arrivals | 0 | 0, 0, 0; 0; 0 | met |
| `long-partition`; `outages`: late arrivals | 0 | 0, 0, 0; 0 | met only by the clause for a full link, which covers 27, 8, 14; 89. [The sums](late-on-fresh-seeds.md#late-arrivals) |
| a third of the machines at half speed: the others' p95 | 10% slower | 0.582 against 0.499, or 17%. The mean is 14% slower. | **missed** |

Sessions grow with use. The wide chain has 240 to 254, and 292 with liars. `shared-links` has 234, and the storm 227.
On two seeds of `fast-chain-faults`, 420 and 642 of 44 million votes were not delivered. All were counted, and the promise allows 0.1%.
The [random schedules](fresh-schedules.md) have a page of their own, and miss their target.

## Votes

| case | target | result | |
| --- | --- | --- | --- |
| `vote-storm`, 2,000 nodes on shared machines, one reader in ten | 1.5, and every promise | 1.123, and kept. Votes have a p95 of 3.9. | met |
| the same, where all read, at 500 nodes | to be reported | 1.154, and **promise 5 is broken**: 1.7% of the votes are lost, and their p95 is 18.4. | We ended the run of 2,000 for lack of time, at 22 of its 38 s, with 21 GB. |
| 20,000 votes a second in 64 groups, two for each node, for 15 s | every promise | kept, with none lost. Blocks take 0.399 and votes 0.53. | met |
| `rounds` with 3,400 bytes, over small votes: median; p95 | 1.4 | 0.588 over 0.554, or 1.06; 1.07 | met with 50 voters. [With 1,000 the p95 misses](votes-large.md#rounds). |
| `rounds` with small votes: the median round | no slower than `977975b4` | 0.554, 0.633, 0.560 against 0.543, 0.620, 0.547 | **missed** by 2% on each seed |

When the storm that all read ended, 17 s after its last vote, 22,389 of its 800,087 losses were in no counter, at six nodes. A vote may wait for 19 s, and be counted 8 s later, so that drain cannot tell whether they are silent.

## Beside the release

- **The fast chain's votes are slower:** their p95 is 0.53 against 0.40. That is about what [the longer wait for a batch](votes-groups.md#what-a-reader-of-all-pays) was said to cost.
- **`flow-caps` looked like a regression, and we said so too early.** On seed 9403 its median was 3.2 against the release's 1.2. Over twelve seeds it is above 2 in three runs, and the release in one, with 4.4. The others have 0.9 to 1.6.
  So the fault is old, and twelve seeds cannot tell whether it is commoner. On 9403 the policer dropped 10,978 datagrams against 500, so the caps were never learnt. On 9409 it dropped 509, so the limit was presumably set too low. Neither is traced.
- **`token-bucket`** at 100 nodes has a p95 of 1.75, 0.32, 1.45 and 0.29 on four seeds, and the release 0.49, 0.32, 1.48 and 2.10.

## What it cost, and what went wrong

| run | minutes of CPU | GB, with `GOGC=50` |
| --- | --- | --- |
| `wide-chain` at 500; at 2,000 | 26 to 31; 135 | 10; 36 |
| `larkspur` at 10,000, six blocks | 35 | 23 |
| `fast-chain-faults` at 500 | 8 to 10 | 5 |
| `larkspur` at 500 | 3 | 2 |

We had allowed the wide runs 7 and 28 GB. They grow until the crashed nodes are level again, and our own limit on memory then ended eight runs, two of them after over 20 minutes. Each was run again with the same seed.
Fixes that landed after `74a1ab71`, to the pull among others, are not in these figures. `scripts/figures.py --quick` repeats the main rows on any build.
