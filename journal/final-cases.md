# The acceptance cases and the audit at `ad5bfa0e`

A tester (a model) that wrote none of the product ran these on seven cores of a busy machine. Other work used those cores at idle priority, and shared the disk.
Every run is reported.

## The cases

The cases are 92 scripts outside the project, which start real nodes. Each ran unaltered, eight at a time, but for three that time blocks, which ran apart from the rest. **85 pass.**
The other seven pass in an altered copy.

| case | unaltered | the copy, and why |
| --- | --- | --- |
| `guests-starve-lists`, `late-answers-hold-start`, `one-contact-blocks-join`, `one-contact-skips-blocks` | They do not compile. | Two import paths follow internal packages that moved. The checks are the same. |
| `dead-carrier` | It cannot begin: none of ten networks had both a reachable node and one of unknown reach. | One bootstrap node in place of three gives that. The checks are the same, and none of 33,320 votes was lost. |
| `publish-swallowed` | It wants a new block for a bare publish of old bytes, and gets 409. | The rule changed. It wants `ambiguous` with both numbers, and a new block with a number or an ID. |
| `replace-confirmed-after-restart` | It wants `wrong_seq` for replacing a confirmed block. It gets `pending`, and a read by number gets 409. | The rule changed: [every version is kept](every-version.md). It wants both confirmed, the original served by hash, and each in every stream once. |

`busy-application`, with 16 busy goroutines on two processors, is among the 85, but barely: a median of 1.48 s where 1.5 is allowed, and one client cast 3,300 votes of 15,000.
It [failed earlier](stated-limits.md#acceptance-scripts), so one pass does not show a fix. A weaker copy with two goroutines, as the manual advises, took 0.22 s and cast 12,700.

## The audit

Seed 900351 **failed**: 54 acts of 57 passed. It ran with `-parallel 5`, where the default for seven cores is 1, and the cores were 95% busy when sampled.
No `vote_old` came in 2.1 million deliveries of votes. The three acts were then repeated one at a time with the same seed, to tell load from a bug.

| act | first run | alone |
| --- | --- | --- |
| `links` | All 18 nodes restart and replay their history. After the 30 s allowed, 15 replays still lacked blocks, from about number 290 to 400 of the busy keys. | Passed. The replays took under 5 s. |
| `healing` | 49 deliveries were late. The ten that were printed were on node 5, which loses its disk as each partition heals, and took 10.4 to 13.2 s. | Passed. |
| `reports` | After a pause, a node reported a mean latency of 4.29 s where its reader saw 4.62, and 0.25 s of difference is allowed. One bucket was off too. | Passed, with 3.47 and 3.50 s. |

Load is the likely cause, and none was traced. The first run's folders were not kept, so it is not shown that its replays would have ended.
One earlier repeat of `healing` was cut off by the tester's own time limit, and gave no verdict.

## Full links

Real processes, three runs each, one case at a time. Later runs had three or four of the cores, with another run on the rest.
The load generator checks order, hashes and bodies, and found no wrong or missing block. Blocks are about 1.5 MB.
`surge`, `memory` and `overload` tell the nodes their rates, and shape each link with a queue of 20 ms and no delay.

| case | set-up | figure | runs | target |
| --- | --- | --- | --- | --- |
| `udp-policer` | 40 nodes; the producer is policed to 2,000 packets a second | median | 0.88, 0.91, 1.00 s | 1.5 s |
| | | producer's copies | 1.8, 1.8, 1.8 | 2.5 |
| `per-flow-cap` | 10 nodes; 200 packets a second in each of the producer's flows | median | 1.01, 1.00, 0.90 s | 1.5 s |
| | | producer's copies | 1.7, 1.9, 1.7 | 2.5 |
| `restart-slow` | 4 nodes on loopback; the producer is stopped, and later killed | start to first confirmed block, the slower of the two | 0.36, 0.35, 0.41 s | 0.7 s |
| `surge` | 8 nodes on 100 Mbit/s; 4.5 blocks a second, doubled for 6 s | slowest delivery | 2.7, 3.9, 2.4 s | 4.5 s |
| `memory` | 4 nodes on 250 Mbit/s; one producer with 8 calls in flight | peak resident | 189, 190, 188 MB | 512 MB |
| | | share of the link | **68, 68, 68%** | 70% |
| `overload` | 8 nodes on 100 Mbit/s; 10 blocks a second for 40 s | peak resident | 345, 325, 403 MB | 512 MB |
| | | share of the link | 78, 78, 70% | 70% |

The share is the accepted blocks' bytes, over the time until the last call returned and the shaped rate. In `memory` the producer sent 1.37 copies in the first run, which is 94% of its uplink.
Under `overload`, 52, 50 and 64 calls of about 400 got `busy`. The slowest delivery came 24, 22 and 30 s after its call, which includes the call's wait.

## A backlog of small blocks

This one is simulated: [the same scenario](small-backlog.md), seeds 90351 to 90353, two joiners each, timed from their start until ready. All promises were kept.

| backlog | time | blocks a second | target |
| --- | --- | --- | --- |
| 5,500 blocks, as the case has it | 1.8 to 2.6 s | **2,100 to 3,100** | 4,000 |
| 21,900 blocks, with `--set warmup=240s` | 4.2 to 5.2 s | 4,200 to 5,200 | 4,000 |

The difference gives about 6,700 a second, after a fixed cost of over a second.

## The audit on the last code

After the last fixes the whole audit ran once more, at `94cd7914`, on the fresh seed 900777 with `-parallel 6` and 32 otherwise idle cores. It passed. That does not trace the failures of the first seed.
