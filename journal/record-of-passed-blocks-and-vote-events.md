# Passed blocks, vote events and crowds of readers on real nodes

A tester, a model that wrote none of this code, listed the promises from the docs and checked them for half an hour on real processes in network namespaces.
They had four cores of a machine whose load was 80 to 300, and for the first ten minutes the tester ran about 70 nodes on those at once. That was too many, and makes slowness hard to tell from faults in the failed runs.

## Promises and results

| promise | runs | result |
| --- | --- | --- |
| Every node streams every number in order with no gap, a `block` can be read, and a rejected body comes by its hash. A confirmed block's predecessors are on as many disks as there are confirmations. | 161 drawn scenes of 9 to 13 nodes: judges that agree, differ, change their mind, fail or are taken away; nodes of `977975b4`, upgrades and downgrades; sentries; cuts, pauses, kills and empty disks; a producer that dies once a later block is confirmed. The last ones added trusted nodes and a consumer. Copies were found by searching the stores for the bytes. | Held. |
| The same after a power cut | 45 cuts of all replicas' ext4 disks. Each node was then asked alone. | Held. |
| No gap while every holder is away | Six runs of two minutes: new, restarted, hidden and `977975b4` nodes without a judge | Held, but [nothing said why the stream waited](bugs/passed-body-is-awaited-in-silence.md). |
| A downgrade loses no body | Six nodes, there and back | Held. The earlier `follow --out` saves a rejected body from a new node. |
| An exact count is never wrong, no vote comes twice, and `late` is not early | 39 drawn scenes of seven nodes, with plain, `max_age` and stalled streams and the command. One more had 62,750 votes and four stalled readers. | Held: those readers' exact counts were what they lacked, to the vote. |
| No loss is silent | The same | Broken in one scene: see below. |
| Estimates are off only after a step of the clocks or a lie | The same | [Broken, without bound](bugs/hearsay-counts-a-lost-vote-for-ever.md). Fixed, but for a small rest. |
| Each of a crowd gets every block once and in order, and the node stays ready | Seven runs with 830 HTTP readers of blocks, bodies and votes, 230 of them stalled, and a stop or kill under them. One with 1,200 readers in Go, some with deadlines of a few milliseconds. | Held. The slowest publish took 0.8 s, a clean stop 1.6 s, and `Close` 0.2 s. |
| A route that moves | A VPN that comes and goes five times, at a plain node and at one behind a sentry | No block took over 0.3 s, and no vote was lost. |
| A replaced sentry behind a gateway | Replaced once, and twice, then 280 s of load, which outlasts the second port | The same, with 0.06 s. |
| `/metrics` keeps its names | Prometheus scraped a node of each release, with quotes and a backslash in the network's name | It found every earlier series. |
| A hanging name, and ordinary input | The existing cases, and `--max-age` | Held. |

## The clients' record

Of 15 seeds (101 to 115), 13 passed, and of 12 with an upgrade from `977975b4` (201 to 212), 10. All four failures came while the cores were most crowded. The last eleven seeds passed. We did not run the four again.

| seed | rule | what the record shows |
| --- | --- | --- |
| 105, 205 | `late_wrong` | Unmarked votes were read 9 to 10 s after their time, a few a second. In 105 all streams of the recorder stood nearly still at once. The votes probably aged in the socket. |
| 107 | `window_missed` | A reader that has 2 s got only the first 506 votes of a window. Later ones got as few as 84. |
| 204 | `late` | Five deliveries took 10 to about 12 s, after a cut or a judge's outage. Not traced. |

An older checker of random faults, with judges on most nodes, failed all four of its runs, at a lag of 0.9 to 1 s. Most breaches were of promises that have since changed: that a rejected body can be read at once, and that a vote comes soon.
It also takes a passed header for a copy, and so called a true `lost_block` false. Two catch-ups of 18 s, one delivery of 11 s and one unready node are not traced.

## In a large network

The holders of a rejected body are few, so we simulated nodes without a judge among others that all reject. One seed each, on the reference links without loss.

| nodes | case | result |
| --- | --- | --- |
| 400 | 8 such nodes; the next block comes 3 s after the rejected one | They have the rejected block within 4.4 s of its publish. |
| 2,500 | 10 such nodes | Within 7 s. The two rejected blocks were fetched 123 times in all by nodes that had passed them. |
| 2,500 | 4 return after 40 blocks, half of them rejected, and the producer is dead | They have all within 5.5 s, and are ready only then. 1,446 bodies were fetched. |

The time grows with the network, and 10,000 nodes were not run.

## Open

- **Votes behind sentries that restart.** Both sentries were down for 28 s. The validator accepted 64 votes in the first 1.4 s, and three other nodes' streams were never told.
  A node compares only the periods since its own start, so the sentries carried no count of that time from one side to the other. They would have to read and pass on the census of earlier periods. [They now do](votes-forwarded-counts.md), which was checked in virtual time only.
- **A few votes are reported and then come.** After the fix of hearsay, 11 of 37 short partitions had a node or two report 8 to 24 votes that it also delivered. In the run that we traced, a sentry had pushed them too late, the node dropped and
  reported them, and fetched them 0.2 s later. So they were not owed at the report, perhaps because `seek` declines on a busy node. Two tries at that in virtual time did not show it, nor did the 13 of those runs that had less crowded cores.
  Holding each report until peers have forgotten its slot should end it, and would delay every report to 20 s. [It was reproduced, and that is the fix](votes-groups.md#two-wrong-answers).
