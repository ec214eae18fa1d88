# A backlog of votes is kept

**Problem.** In [a storm on 25 machines](real-machines.md#three-builds-on-the-same-machines), 1.8 million of 245 million deliveries were lost. We took that for a want of CPU everywhere.
The records by machine said otherwise: one machine had 1,547,000 of the 1,584,000 `drop_vote_no_time`, and 187,000 of the 289,000 `drop_vote_never_came`.
So its nodes had received nearly every lost vote, and threw it away at an age of 8 s. And they fetched nothing, since over 2,048 votes waited.

**The roofline.** In a profile of 76 starved nodes on four cores, verifying and delivering were about a third of the CPU. The rest is spent whether or not the vote is then dropped.
So a machine that is a tenth short loses a third of the votes, and once the storm ends it can work off three seconds of backlog in one.
A backlog of *b* seconds hides a shortfall of *b* seconds of votes. It adds nothing to a storm that lasts.

## The design

- A vote that came in time waits until it is 19 s old. Copies are recognised for 20 s anyway, [for nodes that start](votes-restart.md).
- It goes to the verifier only until 18 s. With one deadline, the oldest batch of a full backlog expires while it is being verified.
- It is still counted as dropped at 8 s, and as regained if it is then delivered. Counting it at 19 s would leave a kill, or the end of a run, with uncounted losses.
- The queue holds 98,304 votes and 40 MiB of data, where it held 40,960 of any size. Its worst case grows from about 51 MB to 64.
- Regained votes have their own rate limit and add nothing to the excess. Otherwise a node sheds its own backlog as an overload.
- A starved node fetches beside its backlog, on no more polls. The waiting IDs became sorted slices, since a tally is now compared with 17,000 of them.

## Each change alone

Simulated: `larklab sim scenarios/vote-storm.toml --nodes 100 --per-machine 20 --slowdown X --set warmup=6s --set drain=15s`, one run each.
Cells are the blocks' p95 in seconds; the votes that arrived; those at the worst node. No run left a loss uncounted.

| | 1.4, seed 1 | 1.8, seed 2 |
| --- | --- | --- |
| before | 0.88; 97.6%; 48% | 11.0; 62.1%; 5% |
| the backlog is kept | 0.90; 99.63%; 71% | 10.5; 91.5%; 0% |
| and any node that is behind fetches | 0.98; 99.93%; 99.5% | |
| **and a starved one fetches, on no more polls** | 0.87; 99.90%; 99.4% | 7.4; 95.2%; 0% |

With 200 nodes at 1.55 and a drain of 10 s, seed 1 had 1.54; 86.1% at `f7e2ce67`. At `d31fbba7`, which has other changes too, it has 1.16; 99.5%, and seed 31 has 1.43; 98.3%.

A storm of 63 s, with 60 nodes at 1.55, went from 0.92; 96.8% to 0.89; 99.8%. Its votes' p95 rose from 7.8 s to 11.1, and those over 8 s late or lost from 0.5 to 1.8 million.
Voters refused 1,695 votes against 979, which we did not trace.

Real: 76 nodes on four cores of a busy host, with [5,000 keys](storm-cpu.md#with-five-thousand-voters), the same times and seed 5, in this order. The host's load moves such runs by more than any design.

| | blocks' p95, s | votes that arrived | at the worst node | vote p95, s | resident MB at p95 |
| --- | --- | --- | --- | --- | --- |
| after | 1.21 | 99.95% | 99.7% | 6.1 | 114 |
| before | 2.45 | 60.3% | 32% | | 103 |
| after | 1.28 | 99.87% | 95.6% | 9.6 | 121 |

The counters are the firmer evidence: the last run regained 531,377 of the 531,441 votes that waited for over 8 s. Those were 8% of its deliveries.

## The price

The queue is first in, first out. While a node stays short of CPU, its votes now come up to 19 s late, where most came within 8 s and the others never.
Serving the youngest first would keep them prompt, but an old vote would then wait for the storm's end, and only the last seconds' would be regained. That was not built.
