# Stepping up on real machines

**Problem.** The simulator's 0.44 s at 10,000 nodes counts only as far as real machines bear it out. The
plan was 1,000 machines with ten nodes each. We got 40, then 179, and 566 at the most, each with two cores.

| step | nodes a machine | p95, s | what it showed |
| --- | --- | --- | --- |
| 500 on 40 | 12.5 | 0.859 | Busy hosts set off false congestion alarms: 0.24 block sizes of control. See `link-rates.md`. |
| 400 on 40, after that fix | 10 | 0.650 | |
| `outages`, 500 on 40 | 12.5 | 0.988 | Two `shown_unsaved`: the lab stamped saves late. See `shaper.md`. Clean on 54 machines afterwards. |
| 2,000 on 179 | 11.2 | 0.741 | |
| 200 on 179 | 1.1 | 0.400 | The simulator says 0.391 s, so the rest of the gap is the hosts. |
| 5,660 on 566 | 10 | 0.716 | At one density, size costs nothing. |
| 10,000 on 566, no votes | 17.7 | 1.053 | Every promise kept. |
| 10,000 on 566 | 17.7 | 11.1 | Collapse. |
| `dead-delegates`, the same | 17.7 | 38.2 | Collapse. |

**Wrong guess.** From 39% of the CPU at 11 nodes a machine we expected 62% and a p95 near 1.3 s at 18. It was
90%, because a node that is late makes more work. In the larkspur run, nodes received 138 million duplicate votes
and were served 70 million, against 142 million wanted; 413,000 stripes were rerouted. Vote upload rose
from 1.25 to 2.08 times the signed bytes. Both runs were recovering when they ended: their last blocks had p95s of 2.3
and 2.2 s. That the same 10,000 nodes were clean without votes points at vote rerouting and recovery as the
feedback, but we did not isolate it.

**What is needed.** Votes are shed by rate, and nothing looks at the node's own lateness. A node that runs late
should stop rerouting and recovering votes, and shed them, before it delays a block. That was built afterwards: see [starved](starved.md).

**The violations of the two collapsed runs.**

| rule | larkspur | dead-delegates | reading |
| --- | --- | --- | --- |
| `late`, `lacking`, `undelivered` | 9,144, 20, 0 | 23,760, 4, 4 | Real. The runs ended 10 s after the last publish, with nodes still behind. |
| `publish_refused` | 4 | 0 | Real: a starved producer took itself for paused. |
| `votes_lost`, `unlucky_node`, `votes_refused` | 1, 10,000, 82 | 1, 3,221, 20 | Real. |
| `shown_unsaved` | 0 | 19 | The three that we looked at were killed 1 to 2 s after the delivery, before their lagging owners had told the lab of the save. |
| `vote_stale` | 5 | 3 | Not traced. The checker allows a cast to be 1 s behind its schedule, and these hosts were up to 5 s behind. |

## After the cure

Release and [cure](starved.md) ran in turn on 28 machines, and then the cure alone on more. The figures are in
[the last table](#on-two-core-machines).

- **Density alone does not reproduce it.** At 18 nodes a machine the release was clean on 28 machines, at 52% of the CPU, where 566
  had been at 90%. At 30 a machine it collapsed there too. A node costs more in the large network: 142 ms a block against 115, with
  432 peers against 246, and each machine's tunnels serve hundreds of others. We did not separate those causes. So the small rehearsal made
  10,000 nodes on 588 machines look safe, and they were not: 3.3 s.
- **The feedback is gone.** At about the same 90% of CPU, 10,000 nodes went from 11.1 s to 3.3 s, vote upload from 2.08 to 1.37, and all
  ten slots were confirmed. The machines were other ones, 588 against 566.
- **818 machines gave 1.18 s,** with promises 1 to 4 kept. The ten unlucky nodes that the report lists, of 25, sat on four machines.
  Five other machines had broken links to some of the rest when that run ended, which cost no block.

## Wire protocol 2 at twenty nodes a machine

The aim was 10,000 nodes on 500 machines within 1.0 s. They took 12.6 s, and the release, on the same machines twenty minutes later, 4.4 s.

| step | nodes a machine | p95, s | the release | CPU for a node and block, ms |
| --- | --- | --- | --- | --- |
| 200 on 20 | 10 | 0.43 | | 104 |
| 400 on 20 | 20 | 1.01, 1.07 | 1.18 | 110 against 118 |
| 1,000 on 100 | 10 | 0.58 to 0.61 | 0.62 to 0.66 | 131 against 153 |
| 5,000 on 500 | 10 | 0.68 | | 131 |
| 2,000 on 100 | 20 | 6.2, 2.1, 2.3 | 2.0, 2.3, 2.5 | 131 to 169 against 141 |
| 10,000 on 500 | 20 | 12.6 | 4.4 | 195 against 136 |

**The same wrong guess as before.** A rehearsal on 20 machines kept every promise at this density, and we went on. The page above already says that a small
rehearsal flatters. The one on 100 machines, which would have warned us, ran after the large run and not before it.

**What the counters say.** Repair was 0.63 block sizes a node against 0.01 in the rehearsal, and control 0.16 against 0.06. Nodes dropped 10.5 million chunks that
they no longer awaited, and 3.0 million shreds of blocks that they did not know. The rehearsal had shown the first of these in small, 60,000 chunks, and we noted it and left it.

**Our reading, not yet tested.** The pull that makes a hostile third harmless begins when the push is late, and cannot tell a mute relay from one that waits for a processor.
When every machine is full, every node pulls, each block moves about one and a half times, and the machines get fuller. The release's ration, for all its faults, capped that loop.
The network was also still joining when the warm-up began, so it may never have had a calm moment.

**What to try.** Hold the pull back by the node's own lateness and its peers' round trips, as vote recovery already is, and reproduce the loop first with
`larklab sim --slowdown`, or with 2,000 nodes on 100 machines and 1,500-byte packets, where it gave 11.6 s.

## The congestion control at 10,000 nodes

**The question, written before the run.** On 125 machines of eight cores, 10,000 nodes of `92772d5` uploaded 2.82 block sizes, where 2,000 on 25 uploaded 1.61 and the simulator 1.42.
The cure was designed against `shared-links`, which is a guess at that bottleneck. Does it work on the real one? No smaller network has shown the fault, so this takes one run of `larkspur` on 125 machines.

Two more faults have only been seen on 25 machines: the storm that delays blocks at ten nodes a core, and the fast chain's late DSL nodes. Their cures are simulated only. One run each, on 25 machines, says whether they hold.

**The answer,** at `3d95c15d`, one run each, for 119 core-hours. The release's runs were on other machines of the same kind, with other seeds.

| | p95, s | p99, s | upload | sends a second | vote p95, s | votes that arrived |
| --- | --- | --- | --- | --- | --- | --- |
| `larkspur`, 10,000: `92772d5` | 1.12 | 1.26 | 2.82 | 140 | 1.44 | all but 6 pairs |
| with the cure | 1.12 | **1.91** | 1.43 | 73 | 0.99 | all but 961 |
| `vote-storm`, 2,000: `92772d5` | 4.66 | | 1.44 | | | 86% |
| with the cure | **3.35** | 6.22 | 1.36 | 130 | 7.5 | 95% |
| `fast-chain-faults`, 500: `92772d5` | 0.49 | DSL 1.55 | 1.63 | | 1.38 | two nodes lost over 1% |
| with the cure | 0.49 | DSL 0.64 | 1.60 | 265 | 0.90 | all |

- **The surplus is gone.** Reroutes fell from 709,000 to 73,000, the machines' loss of packets from 2.9% to 0.1%, and the median from 0.82 s to 0.67.
- **The tail is the slowest machines'.** The ten late arrivals that the report lists, of 14, both unlucky nodes and the one refused vote were on one machine, whose shaper was 2.8 s late at p99
  and whose disk took 1.1 s to sync. So promises 2 and 5 were broken. One run cannot say whether the release would have done better there.
- **The simulator flattered the storm:** it had 1.45 to 1.85 s. The processors were only 68% busy in the mean. On one machine the tunnel's two processes and the lab's own
  took half a core each, and the kernel a quarter of all. Recovery still served 20 million votes, and 19 million came twice.
- **The large run began late, by our mistake.** Its commands reached the machines about 38 s after the start time, so all 10,000 nodes started within two seconds, not over 40.
  Three bootstrap nodes dropped 760,000 datagrams in the kernel and were ready last, 27 s later, when the warm-up had begun. We first took that for a regression.
  It shows [what a crowd does](crowds.md), and says nothing about the release, whose joins were spread. It may also have lengthened this run's tail.
- Five arrivals at restarted DSL nodes took 10 to 12 s in `fast-chain-faults`, as simulated.

## The storm again

**The question, written before the run.** A node now takes itself for starved when a quarter of its neighbours lag ([votes-storm](votes-storm.md)). Neither the simulator nor one machine
has the tunnels and the uneven speeds that made the storm slow. Does that rule bring it to 1.5 s? One run of 2,000 nodes on 25 machines.

**The answer,** at `311d0180`, for 12 core-hours: no. The median fell from 1.58 s to 0.75, but the p95 was 3.95 s, with 96.8% of the votes and 180 late arrivals. Every lost vote was counted.
The machines were other ones, and the tail follows what their hosts took from them. Times here count from a block's first save.

| stolen share of the processors | machines | their p95, s |
| --- | --- | --- |
| up to 8% | 15 | 0.96 to 1.83 |
| 9 to 12% | 4 | 1.5 to 5.2 |
| 18 to 37% | 6 | 2.7 to 14.6 |

So a full machine still does not put blocks first. A good one spent 41% in user code, 6% at low priority, 30% in the kernel, and was 15% idle. Only that 6% can give way.
A node got 126 packets a second, and its machine switched threads about 1,000 times a second for it.

## Three builds on the same machines

**The question, written before the runs.** Machines differ so much that the runs above cannot be compared with each other. [Two more changes](wake-ups.md) act only on a starved node,
and one machine could not confirm either. What does each gain? The storm runs three times on the same 25 machines: with both, without the longer timer slack, and with `92772d5`.

**The answer,** at `49e515d2`, seed 7304, for 26 core-hours. The runs were made in this order, one each.

| | p50, s | p95, s | p99, s | upload | votes that arrived | at the worst node | vote p95, s | CPU for a node and block, ms | switches a node and second | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| both changes | 0.66 | 1.24 | 2.02 | 1.35 | 99.8% | 82% | 3.0 | 184 | 930 | 8.5% |
| without the timer slack | 0.67 | 1.19 | 2.41 | 1.37 | 99.3% | 45% | 2.9 | 179 | 1,060 | 5.9% |
| `92772d5` | **0.54** | **0.94** | 2.21 | 1.53 | 99.0% | 62% | 2.1 | **157** | 970 | 6.8% |

All three kept promises 1 to 4 and broke promise 5. Only the release left lost votes uncounted.

- **These machines do not show the fault at all.** The release took 0.94 s here, and 4.66 s on others. So we were wrong to read 4.66, 3.35 and 3.95 s as a comparison of builds.
  No real run shows that the storm's cures shorten the p95. Any run on rented machines needs the release beside it, on the same ones.
- **Where the processors nearly suffice, today's code is slower:** by a quarter at p95, with 14 to 17% more CPU. It loses fewer votes and uploads less.
- **The timer slack** spares an eighth of the switches, and no CPU that one run can show. It needed a signal handler in builds with cgo, so it went again: `alternatives/starved-timer-slack.patch`.

## Before the proof

**The questions, written before the runs.** Three parts of the proof have never run on separate machines, and one machine cannot run them.
What does the machines' own network carry, by packet size? Do nodes and the lab come back whole when a machine really loses power, while others are cut off?
And do rebuilt blocks gain anything at ten nodes a core, where rebuilding competes with the tunnels for processors? One run each on 25 machines, the fewest that have shown the faults of that density.
The storm was slower than the release's on shared machines. Is plain `larkspur` too? Both run once on these same machines.

**The next question, written before the runs.** The power loss broke promises 2 and 5, through [the handshakes of 80 restarts on eight cores](restart-of-a-machine.md). The simulator shows a twentieth of that.
Which of two cures ends it? One run each, on 25 machines.

**The third question, written before the runs.** Plain `larkspur` was slower than the release's. Is that the machines' noise, the allowance for queues, or the cuts of single flows?
Each is switched off in turn, on 25 machines. The power loss is repeated there with all its cures.

**The fourth question, written before the runs.** Does a larger surplus under short queues win back the release's tail? And what do the restarted nodes spend their processors on? The simulator charges nothing for their bookkeeping, so this takes a profile.

**The answers,** for 101 core-hours in four sittings of 25 machines and 2,000 nodes.

- **The network.** With nothing else to do, the median machine took in 3,100 Mbit/s of 10 KB packets, and the worst 1,300. Of 1,300-byte packets they took 756 and 391 Mbit/s.
- **`mempool`** took 0.65 s at p95, with an upload of 0.55.
- **The power loss** has [its own account](restart-of-a-machine.md).
- **Plain `larkspur`.** The tail follows what the hosts steal, which changes from run to run. So the last column is the p95 on machines that lost under 2%, roughly.

| sitting | build | p95, s | upload | live pulls | p95 without steal |
| --- | --- | --- | --- | --- | --- |
| 1 | `f7e2ce67` | 0.98 | 1.45 | 12,270 | 0.59 |
| 1 | `92772d5` | 0.71 | 1.85 | 3,249 | 0.54 |
| 3 | `aa377f1e`, twice | 0.91, 1.00 | 1.33, 1.35 | 2,072, 3,293 | 0.79, 0.75 |
| 3 | with no allowance for queues | 0.87 | 1.36 | 2,144 | 0.76 |
| 3 | with no cuts of flows | 0.95 | 1.34 | 3,524 | 0.76 |
| 3 | `92772d5` | 0.88 | 1.56 | 1,227 | 0.66 |
| 4 | main, after `0bbf99ad` | 1.08 | 1.44 | 11,650 | 0.58 |
| 4 | with the release's top-ups and advice under short queues | 0.84 | 1.52 | 4,087 | 0.56 |
| 4 | and at least 145% | 0.76 | 1.67 | 3,226 | 0.56 |

Neither suspect was the cause. The lean push was: congestion had stopped the advice from rising, so a node had no slack for a slow relay. We took the middle row of the fourth sitting.

## The figures of earlier releases

Release `92772d5`, one run each, on virtual machines of eight cores with AVX-512 and large packets between them ([many machines](../docs/contributing/lab.md#many-machines)):
`larklab run scenarios/NAME.toml --nodes N --seed S --hosts … --host-mtu 60000 --set warmup=9s --set duration=30s --join 20s --settle 15s`.
10,000 nodes had `--join 40s --settle 25s`.

| scenario | nodes, machines | seed | p95, s | p99 | upload | vote p95, s | CPU busy, mean and p95 | promises |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| larkspur | 10,000 on 125 | 6101 | **1.12** | 1.26 | 2.82 | 1.44 | 53%, 80% | kept |
| larkspur | 2,000 on 25 | 6101 | **0.93** | 1.69 | 1.61 | 1.04 | 41%, 79% | kept |
| vote-storm | 2,000 on 25 | 6103 | **4.66** | 5.26 | 1.44 | only 86% arrived | 76%, 96% | **2 and 5 broken** |
| fast-chain | 500 on 25 | 6104 | **0.42** | 0.49 | 1.44 | 0.48 | 39%, 68% | kept |
| fast-chain-faults | 500 on 25 | 6105 | **0.49** | 0.64 | 1.63 | 1.38 | 40%, 74% | **2 and 5 broken** |

Of the 10,000 nodes, 43 had a block later than 1.5 s, and their upload is twice the simulator's. In `fast-chain-faults`, 30 arrivals were late,
4% of the casts were refused, and two nodes missed over 1% of the votes. Its p99 on DSL is 1.55 s, so the target of 1 s for each class of link is **missed**.

Later commits had one run each with the same commands. Such machines vary so much that only the last two rows, which shared theirs, can be compared by time.

| scenario | commit | nodes, machines | seed | p95, s | p99 | upload | votes that arrived | broken promises |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| larkspur, with all nodes started at once | `3d95c15d` | 10,000 on 125 | 7301 | **1.12** | 1.91 | 1.43 | 99.999% | 2 and 5, on one slow machine |
| fast-chain-faults | `3d95c15d` | 500 on 25 | 7302 | **0.49** | 0.61 | 1.60 | all | 2 |
| vote-storm | `49e515d2` without `a4d74cc4` | 2,000 on 25 | 7304 | **1.19** | 2.41 | 1.37 | 99.3% | 5 |
| vote-storm | `92772d5` | 2,000 on 25 | 7304 | **0.94** | 2.21 | 1.53 | 99.0% | 5 |

### On two-core machines

`larklab run scenarios/NAME.toml --nodes N --hosts … --host-mtu 60000 --keep-warm 10s --join 30s` ([many machines](../docs/contributing/lab.md#many-machines)), in turn with `920cbc4`.
The 100 machines are virtual, with two AMD EPYC cores whose speeds vary by up to a factor of two, and their traffic crosses tunnels that use those cores.
They have AVX-512 IFMA. `larkspur` ran for 30 s. Each figure is one seed.

| scenario | nodes | p95, s | `920cbc4` | target |
| --- | --- | --- | --- | --- |
| larkspur | 1,000 | 0.50, 0.54, 0.52 | 0.73, 0.73, 0.70 | 0.52: **missed** |
| the same with 1,500-byte packets between machines | 1,000 | 0.64 | | |
| larkspur | 2,000 | 0.99, 0.95, 0.96 | never, 6.63, 8.24 | 1.0 |
| the same, with the machines started about 30 s late, so that the joins bunched | 2,000 | 3.98; promises 2, 4 and 5 broken | | |
| vote-storm | 1,000 | 0.83, 0.83, 0.72 | 6.96, 6.44, 5.60 | 0.80: **missed** |
| its worst block | | 0.95, 0.90, 0.76 | 7.37, 7.32, 6.19 | 1.1 |
| its votes delivered | | 100, 100, 100% | 71, 81, 77% | |
| vote-storm with the library's verifier | 1,000 | 1.31, 1.98, 1.12; 94, 97, 95% of votes, which breaks promise 5 | | 1.5: **missed** |

The machines are 30 to 35% busy with 2,000 nodes, and about half busy in the storm. With the library's verifier the storm fills them, and over 99.9% of the lost votes are counted.
5,000 nodes on 500 machines took 0.68 s at `becc463`. 10,000 took 12.6 s there at `920cbc4`.
