# Wake-ups and order on an over-full machine

**Problem.** In [a storm on 25 real machines](real-machines.md#the-storm-again), those that lost 10 to 37% of their processors took 2 to 14 s for a block.
Figures are the blocks' p95 in seconds and the share of votes delivered, one run each.

- **Real:** `larklab run scenarios/vote-storm.toml --nodes 44 --set warmup=9s --set duration=15s --set drain=9s` on two cores, at a host's load of up to 200. Unchanged code took from 1.1 to 4.2 s, so only the counts are firm.
- **Simulated:** `--nodes 200 --per-machine 20 --slowdown 1.35 --slow-every 5 --set warmup=6s --set duration=21s --set drain=12s`, one seed.

## Where the time goes

We expected wake-ups to be the cost. But the real machines with most switches, 1,200 a node and second, were the good ones. The worst had 356, and spent 0.5% of its time at low priority against 6%.

With 90 nodes on four cores, a node took 39 ms a second and 351 switches. Go's monitor thread made 156 of them, in 1.7 ms: it naps for as long as any other thread holds a Go processor, also while that waits for a real one.
Go's scheduler was 7% of the profile, receiving 25%, HTTP 12%, verifying 11%, the lab's vote readers 8% and page faults 7%. So the roofline for fewer wake-ups is about a ninth of the CPU.

The fault was in the order. Being starved and the low priority both needed 2,000 *verified* votes a second. Every pause ends below that, and the slowest machine stays below it.

## What was tried

[`wake-ups-switches.patch`](alternatives/wake-ups-switches.patch) has the letters, but for F and G. Those two ran on later code, with other changes to the push.

| change | simulated | real |
| --- | --- | --- |
| none | 4.74; 90.3% | 3.41; 86% and 4.18; 99% |
| M: the owner wakes the monitor later under lag | | no fewer switches |
| R: M, and up to 8 ms between turns under lag | | 4% fewer switches, the same CPU |
| `SCHED_BATCH` | | 11% fewer switches; 5.53; 86% |
| one Go processor, 90 nodes on four cores | | 2.00; 99.8% against 1.31; 91.7% |
| SL: 10 ms of timer slack, always, in the lab's process too | | the monitor's 155 switches fall to 54 to 70; 1.08; 99.6% |
| A: a long queue counts as a storm | 4.99; 89.9% | 1.18; 98.6% |
| A, and that slack only while starved | | in four pairs, 1 to 12 points more votes, and a p95 worse by 0.3 to 2.1 s |
| A and B: low priority also during a block and for 3 s after a slow one | | 2.99; 84% and 2.51; 84% |
| A and D: low priority whenever starved | 1.75; 86.6% | 1.11; 87%. With SL, 1.27; 95% and 1.36; 98% |
| F: that with the slack, unless a batch took over 1 s and blocks are in time | 2.15; 87.1% | at 46 nodes, 1.36, 1.38, 1.93; 93, 88, 81% beside 1.40, 1.61, 1.52; 99.8, 92, 94% |
| **G: F only for a minute after a block of over 2 s** | 2.17; 87.4% | at 50 nodes, 1.98, 1.31; 91, 99% beside 2.85, 0.91; 78, 98% |

D starves votes on a machine that is never idle. F lost votes where blocks were nearly in time, for no better p95. G is kept: it acts only where blocks outlast the pause.
Its gain shows in the simulator, and the real runs are too noisy to confirm it. Neither 1.5 s nor 99% is met.

The long slack is for a starved node only. With one Go processor, a call that blocks would hold up the node for two of the monitor's naps.

**Not done.** Receiving and delivering votes still have the usual priority. The thread of low priority can still hold up the collector. The shaper, the lab's readers and the overlay's packets are as they were.

The long slack was taken out again after [runs on 25 machines](real-machines.md#three-builds-on-the-same-machines).
