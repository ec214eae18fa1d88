# Nodes that are short of CPU

What this page chose for votes was partly replaced: see [votes-losses](votes-losses.md). For blocks, see [lag](lag.md).

**Problem.** 10,000 real nodes at 18 to a two-core machine [collapsed](real-machines.md) once their votes were on.

Real figures here are from one 32-core virtual machine whose other cores were busy, so a pair of cores varied by
about 15% in speed, and near saturation that decides a run. Versions ran side by side and changed cores each round.
The runs on separate machines are in [real-machines.md](real-machines.md#after-the-cure).

## Reproducing it

Real: `taskset -c 0-1 larklab run scenarios/larkspur.toml --nodes N --set warmup=6s --set duration=21s --scratch /dev/shm`,
with the lab's own process at nice -15 from the warm-up on. These cores are about three times as fast as those machines', so it takes 76
to 100 nodes. Without the nice the lab itself starves and casts late: 120 nodes then showed a vote p95 of 9.9 s, twice the window.

Simulated: `larklab sim --slowdown N` gives each node one slow processor. Its first form ran jobs to their end, which made
each batch of votes hold up the owner for 300 ms. Go preempts after 10 ms, and now so does the model. It has no shared hosts.

## Which feedback

Simulated, 300 nodes, `--slowdown 40`. Duplicates and served votes are shares of the deliveries due.

| variant | duplicates | served | rerouted | CPU ms a block | vote upload | delivered |
| --- | --- | --- | --- | --- | --- | --- |
| before | 75% | 58% | 16,900 | 2,204 | 2.19 | 97.6% |
| before, waiting 5 s for acks and echoes | 59% | 64% | 3,600 | 2,110 | 1.97 | 98.7% |
| before, with no wants | 17% | 0 | 11,500 | 1,914 | 1.40 | 99.7% |
| before, with both changes | 2% | 0 | 2,300 | 1,843 | 1.22 | 99.2% |
| after, with `maxLag = 0` | 19% | 8% | 7,600 | 1,862 | 1.43 | 100% |
| **after** | **8%** | **5%** | **1,800** | **1,837** | **1.30** | **100%** |

Recovery was about three quarters of the extra work: a node asked for votes that were on their way or in its own queue, and
checked every copy's signature. Rerouting was the rest. With recovery off, more votes arrived than with it on.
[The protocol](../docs/protocol/votes.md#short-of-cpu) has the rules that came of this.

## Before and after

Real, on two cores, three runs each. "Before" is the code of the same hour without these changes.

| nodes | block p95 in s, before | after | votes delivered in %, before | after | vote upload, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 36 | 0.53, 0.42, 0.54 | 0.53, 0.46, 0.51 | all | all | 1.2 | 1.2 |
| 60 | 0.94, 0.94, 1.04 | 0.81, 0.81, 1.21 | all | all | 1.3 | 1.2 |
| 76 | 6.0, 1.3, 4.6 | 1.6, 1.4, 1.5 | 97.6, 100, 99.7 | 99.999, 100, 100 | 1.5 to 2.7 | 1.3 |
| 90 | 15.7, 10.1, 11.7 | 5.1, 2.7, 1.9 | 84, 89, 86 | 92.4, 98.9, 99.9 | 2.9 to 3.1 | 1.3 to 1.4 |

At 90 every run broke the 10 s promise before and none after, but all three still break promise 5. An earlier
set, before the longer last hop and on slower cores, was worse for both: 6.2, 28 and 6.8 s became 2.8, 3.2 and 2.1 s at 76 nodes, with up to 2% of
votes lost, and 14, 22 and 14 s became 4.1, 6.4 and 4.7 s at 90, with 5, 27 and 8% lost.

`vote-storm`, 48 real nodes, `--socket-buffer 106496`:

| cores | block p95 in s, before | after | casts taken in %, before | after | delivered in %, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 8 (no nice) | 0.61, 0.54, 0.49 | 0.49, 0.57, 0.47 | all | all | all | all |
| 4 | 3.9, 5.7, 3.8 | 1.5, 1.4, 1.5 | 82, 70, 86 | all | 89, 87, 92 | 83, 87, 90 |

Four cores cannot check that many signatures. Voters used to be refused by accident, since reroutes filled their
backlog. Now their votes are taken, and shed and counted by the nodes that have no time.

Simulated, 300 nodes, before the longer last hop:

| slowdown | block p95 in s with no votes | before | after | delivered, before | after |
| --- | --- | --- | --- | --- | --- |
| 20 | 0.79 | 0.95 | 0.91 | all | all |
| 40 | 1.48 | 2.39 | 2.02 | 97.6% | all |
| 50 | 1.84 | 3.19 | 2.70 | 79% | 99.9% |
| 70 | 2.63 | 5.85 | 4.96 | 45% | 83% |

So **votes still slow the blocks of starved nodes**. Only their checks yield; reading and relaying them does not.

At normal speed, simulated: `larkspur` (1,000 nodes) stayed at 0.380 s, and `vote-storm` (2,000) delivered every vote with
p95s of 0.429 s for blocks and 0.336 s for votes. `vote-flood` (1,000) kept 0.452 s and rerouted 91,000 votes, not 218,000. `free-riders`
(1,000; three seeds) gave 0.648, 0.648 and 0.637 s, against 0.623, 0.633 and 0.636 s with these rules off. We did not find out whether that is chance.

## What was tried

| idea | result |
| --- | --- |
| Hold each batch for 10 × lateness from its arrival | Only a delay line: once the queue is that old, checks run at full rate beside the block. The pause now counts from the last check. |
| Yield only during the node's own block | In a storm on 22 real nodes and two cores the block p95 was 2.6 and 2.2 s. Pausing between blocks too gave 1.5 and 1.4 s, and delivered 87 and 90% of votes, not 77 and 82%. |
| Take any late timer for load | By the formula, one stall of a second would hold votes for 2.5 s. A delay now counts for at most four times the one before. |
| Yield by how long a check took, for a slow processor of one's own | Simulated: 2.05 s against 2.07 s at slowdown 40; 3.3 against 3.8 s at 55, for 6% more votes lost. Not kept. That time counts as lag, which halved the duplicates. |
| Ask for more stripes later, by 4 × lateness (`alternatives/starved-ask-later.patch`) | Upload fell from 1.97 to 1.55, but the real p95 rose in all three rounds (1.7, 1.6, 2.8 s to 2.5, 2.7, 3.9 s). The simulator showed no harm. |
| **Do not learn a larger push while late** | Upload fell from 1.92 to 1.59, at p95s of 1.1 to 1.6 s against 1.0 to 1.7 s. |
| **Wait longer for a stripe's delegate** | A third of the reroutes, in a form that remembered lateness for 4 s; no change in latency. |
| **A last hop that waits lag / 3 longer** | Real p95s of 1.3 to 1.9 s against 1.6 to 2.4 s in four pairs; 0 to 4% better simulated. |
| Allow the gauge's marks for lateness | False congestion alarms fell from about 130 to 10, and latency did not change. Not kept. |
| Longer turns for a late owner | No saving: its turns are long already. |

## Not built

- **Telling starved from paused.** An owner that did not run for 3 s may have lost datagrams, whatever the cause, and should check its
  heads. A node became unready in one collapsed run here, and in no run after the change.
- **Block datagrams first.** A datagram's kind is known only once it is decrypted, and after that a vote is merely queued.
- **Finished jobs before datagrams.** A turn reads the clock after it has taken its calls, and the socket before its timers, so that neither acts
  on the time before a pause. Jobs that end during a turn wait for the next.
- **A cheaper block.** It still costs 40 ms in the lab (40 nodes on four cores, one run), against a target of 25. The profile is flat:
  SHA-256 12% with the lab's read-back, AES 7%, page faults 4%, no other function over 3%. With votes, signatures are 21% and Go's scheduler 10%.
