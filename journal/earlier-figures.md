# Earlier figures

These stood in [performance](../docs/performance.md) until `ad5bfa0e` was measured, and [that build's own](#at-ad5bfa0e) follow them. They keep the targets of their day.
Figures marked † are from commit `becc463`, and the rest of the table of other scenarios from `920cbc4` or before. The others are of `87fee5a` or just before it, unless they name their commit.

## Simulated

`larklab sim scenarios/NAME.toml --nodes N --seed S`. The result depends on no hardware; CPU and sync times
are [charged from a table](../docs/contributing/lab.md#the-simulator).

At commit `74925253`, one run each on seed 7401. Times are in seconds, and sends are for a node and second. *Short* is `warmup=9s`, `duration=15s`, `drain=4s`.

| scenario | nodes | `--set` | p50 | p95 | p99 of the slowest class | upload | vote p95 | sends |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| larkspur | 2,000 | short | 0.326 | **0.442** | 0.518 | 1.28 | 0.44 | 60 |
| the same with `92772d5` | 2,000 | short | 0.314 | **0.433** | 0.509 | 1.42 | 0.47 | 66 |
| mempool, with pools filled at no cost | 2,000 | short | 0.233 | **0.298** | 0.464 | 0.56 | 0.44 | 45 |
| streamed, 6 MB | 1,000 | `warmup=8999ms`, `duration=9s`, `drain=3s` | 0.299 | **0.395** | 0.472 | 1.51 | 0.44 | 159 |
| rounds | 2,000 | `warmup=6s`, `duration=12s`, `drain=3s` | 0.320 | **0.435** | 0.517 | 1.30 | 0.45 | 81 |
| hostile-third | 1,000 | `duration=24s` | 0.488 | **0.788** | 0.961 | 1.62 | 1.34 | 105 |
| shared-links | 2,000 | short | 1.228 | **2.464** | 2.832 | 1.67 | 3.01 | 174 |
| fast-chain | 500 | `duration=10s`, `drain=4s` | 0.244 | **0.339** | 0.468 | 1.28 | 0.41 | 166 |
| fast-chain-faults | 500 | | 0.255 | **0.399** | 1.305 | 1.65 | 0.62 | 251 |

The median round takes 0.545 s, with its votes flagged as [urgent](../docs/protocol/votes.md#urgent-votes).
`fast-chain-faults` **breaks promise 2**: 35 arrivals come [late](../docs/known-issues.md#late). `shared-links` **breaks promise 5**: two nodes miss over 1% of the votes.

### Other scenarios

Each figure is the worst of its seeds.

| scenario | nodes | seeds | p95, s | target | worst block's p95 | upload | relays' mean (5 allowed) | vote p95 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| larkspur †, `--set duration=30s` | 10,000 | 1, 2, 3 | **0.445** | | 0.47 | 1.42 | 2.5 | 0.42 |
| rotating †, `--set duration=30s` | 10,000 | 1 | **0.451** | 0.45: **missed** | 0.49 | 1.40 | 2.5 | 0.42 |
| known-links | 2,000 | 1, 2, 3 | **0.421** | | 0.46 | 1.43 | 1.9 | 0.42 |
| rotating | 2,000 | 1, 2, 3 | **0.436** | 0.45 | 0.48 | 1.40 | 2.7 | 0.40 |
| bad-links | 2,000 | 1, 2, 3 | **0.490** | | 0.73 | 1.46 | 2.9 | 0.47 |
| vote-storm | 2,000 | 1, 2, 3 | **0.445** | | 0.48 | 1.44 | 2.7 | 0.40 |
| outages (two arrivals took 11 and 16 s: promise 2 broken) | 2,000 | 1, 2, 3 | **0.429** | | 0.56 | 1.48 | 2.5 | 0.46 |
| dead-delegates | 2,000 | 1, 2, 3 | **0.452** | 0.46 | 0.51 | 1.52 | 3.0 | 0.42 |
| free-riders | 2,000 | 1, 2, 3 | **0.532** | 0.55 | 0.66 | 1.76 | 3.2 | 0.96 |
| interrupted | 2,000 | 1, 2, 3 | **2.562** | | 2.60 | 1.40 | 2.9 | 0.40 |
| home-producer | 2,000 | 1, 2, 3 | **0.988** | | 1.05 | 1.35 | 2.6 | 0.40 |
| home-only | 2,000 | 1, 2, 3 | **0.846** | 0.85 | 0.87 | 1.38 | 1.6 | 0.46 |
| mostly-nat | 2,000 | 1, 2, 3 | **0.499** | 0.62 | 0.53 | 1.34 | 2.0 | 0.44 |
| nearly-all-nat | 2,000 | 1, 2, 3 | **0.793** | 1.5 | 0.86 | 1.37 | 1.8 | 0.45 |
| jitter | 100 | 1 to 5 | **0.962** | 1.5 | 0.98 | 1.49 | 1.5 | |
| turncoats † | 1,000 | 4 | **0.877** | 1.5 | 1.35 | 1.76 | 2.6 | 1.07 |
| picky-relays † | 1,000 | 4 | **0.575** | 1.5 | 0.60 | 0.99 | 2.2 | 0.40 |
| liars † | 1,000 | 4 | **0.546** | 1.5 | 0.64 | 2.02 | 3.3 | 1.06 |
| hostile-region † | 1,000 | 4 | **0.495** | 1.5 | 0.63 | 1.89 | 3.6 | 0.99 |
| hostile-short-slots † | 1,000 | 4 | **0.513** | 1.5 | 1.06 | 2.31 | 4.7 | 1.14 |
| hostile-beta-2 † (4 allowed) | 1,000 | 4 | **0.889** | 1.5 | 1.15 | 1.78 | 2.5 | 1.04 |
| collapse † | 1,000 | 4 | **0.751** | 1.5 | 1.14 | 1.58 | 4.1 | 0.84 |

On `larkspur` at 10,000 nodes the p95 is the floor's plus 0.11 to 0.12 s, and the p50 is 0.29 to 0.32 s. The targets, plus 0.07 s and 0.24 s, are
**missed**: [the journal](last-tenth.md) has the account. The p95 is the median DSL node, whose 50 Mbit/s need 0.26 s for a block.
`home-producer` is bound by the producer's 20 Mbit/s, and `home-only` by the sum of all uplinks. The targets for the worst block are 0.55 s on
`dead-delegates`, 2.0 s on `hostile-third` and 3.0 s on `interrupted`. Allow a run 13 GB at 2,000 nodes, and 30 GB at 10,000.

At 200 nodes, `larkspur` and `vote-storm` take 5% more processor time to simulate than at `92772d5`: 74 to 78 s against 70 to 73 s, in three alternating runs on 32 idle cores.

## Short of CPU

Simulated, seeds 1 to 3: `larklab sim scenarios/larkspur.toml --per-machine 20 --slow-every 4 --library-verifier --set warmup=6s --set duration=30s --set drain=20s`, with the nodes and `--slowdown` of each row.

| nodes | slowdown | p95, s | `920cbc4` | target | upload, and sends, over an idle network's |
| --- | --- | --- | --- | --- | --- |
| 400 | 1.02 | 1.10, 1.05, 1.11 | 29, 34, 25 | 2.6 | 6%, 16%: the 10% is **missed** |
| 1,500 | 0.85 | 0.90, 0.90, 0.89 | 20, 18, 18 | 3.0 | 6%, 10% |
| 400, `hostile-third` | 1.02 | 1.9, 2.4, 1.5 | 15, 33, 13 | | |
| 400 | 2.04 | 6.8, 4.4, 11 | | | 15%, 51%: **missed** |
| 1,500, seed 1 | 1.7 | 21 | | | 4%, 127%: **missed** |

The last two rows break promises 2 and 5. Two seeds of `hostile-third` deliver only 99.5 and 99.7% of the votes. After eight times the work for 6 s, the first block takes 1.5 s, the second 0.57 s, and the third is normal.

## Catch-up

Simulated, at commit `aaa4d3b`: `go test ./internal/lab/faults -run SevenTenths -huge -v`. Catch-up fills 74 to 85% of 50 Mbit/s at 1% loss, and 75% of 1 Gbit/s
with 55 minutes to fetch. A short backlog fills less of a fast link, and so does [one whose rate is not declared](../docs/known-issues.md#late).

## A loud voter

Simulated: one voter fills three quarters of a 10 Mbit/s uplink. `larklab sim scenarios/loud-voter.toml --nodes 500`, and the cases of `internal/core/votes/loud_test.go` over many seeds.
The promise is 99.9% of the accepted votes.

| case | delivered |
| --- | --- |
| A steady link; its fastest peers turn mute; or it falls to 0.8 Mbit/s | 99.99% or more |
| Its fastest peers turn mute while it falls to a quarter | 99.9% or more |
| A burst of 1.2 MB, after it has fallen unseen to 2 Mbit/s | 100% |
| It falls to a twentieth | 99.9% or more in each of 1,000 runs |
| It falls to a thirtieth | 99.9% or more in 93 of 100 runs. The loss is counted. |

That safety limits a voter whose relays are all far away. Offered 1,200 votes of 1 KB a second for 20 s, it accepts 90% if their round trip is up to 100 ms, 72% at 200 ms and 49% at 300 ms.

## Inside a busy program

Real, at `92772d5`: eight nodes on one machine, with 1.5 MB every 3 s and 500 votes a second for 30 s. The producer's node runs inside a Go program
on two processors, where 16 goroutines hash without a pause.

| the hashing runs | the median block, s | votes that one client got cast, of 15,000 |
| --- | --- | --- |
| in the node's process, three runs | 2.43, 2.44, 2.48 | 3,400 to 3,700 |
| in another process, on the same processors | 0.08 | 14,700 |

A receiving node inside such a program took 0.6 s. With 64 goroutines it took 3.3 s, and lost and counted 49% of the votes. Those are one run each.

## The cost of a node

Real: `bench/cpu.py OLD NEW --what node --rounds 3`, 20 nodes of which two vote, on a two-core machine, at about `87fee5a`. The times are medians, and the ratios the worst round's.

| votes a second | `920cbc4`, ms a slot | now | ratio | target | ratio of a node that does not vote |
| --- | --- | --- | --- | --- | --- |
| 0 | 33 | 22 | 0.70 | 0.65: **missed** | 0.69 |
| 500 | 77 | 46 | 0.65 | 0.4: **missed** | 0.55 |
| 5,000 | 274 | 118 | 0.46 | 0.2: **missed** | 0.37 |

A voter that casts half of all votes costs up to a tenth more than it did. The profile is flat ([blocks](block-path.md), [votes](vote-path.md)).
At 500 votes a second a node so needs about 1.5% of a core, and far more during each block.
A vote among seven idle nodes on loopback takes about 2 ms at p95: `go test . -run '^$' -bench VoteLatency`.

Verifying a vote, real, on one Zen 5 core: `go test ./internal/proto/suite -bench VerifyVotes`.

| [verifier](../docs/operations.md#verifying-votes) | µs a vote, in batches of 30 | of 256 | more if its key is not cached |
| --- | --- | --- | --- |
| `avx512-ifma` | 2.2 | 1.4 | 1.7 |
| `avx2`, which leaves batches under 12 to the library | 11 | 6.4 | 7 |
| `library` | 15 | 12 | |

The first two cache up to 16,384 voters' keys, at about 320 bytes each.

## Interfaces

`go test ./cmd/larkcast -run '^$' -bench 'Publish|Fetch|Follow' -benchtime 10x`, real, on unshaped loopback and a busy 32-core machine. Each cell is
milliseconds through Go, HTTP and the command, from one run.

| | 1 KB | 1.5 MB | 16 MB |
| --- | --- | --- | --- |
| publish, until three nodes confirm | 5.8, 5.6, 20 | 41, 41, 62 | 434, 389, 429 |
| fetch | 0.04, 0.4, 18 | 2.3, 2.0, 21 | 20, 14, 45 |
| follow 16 blocks | 0.2, 6.6, 28 | 28, 33, 53 | 270, 218, 208 |

`go test ./cmd/larkcast -run Many -bench Many -benchtime 5x -listed 100000 -published 10000`, with HTTP behind stock nginx:

| | 10 producers | 10,000 of 100,000 listed |
| --- | --- | --- |
| an event: Go, HTTP, the command, in µs | 1.6, 8.1, 15 | 1.5, 6.7, 15 |
| an acknowledgement: Go, HTTP, in ms | 0.25, 2.3 | 0.33, 1.2 |
| resuming: Go, HTTP, the command, in ms | 0.04, 1.5, 9 | 14, 72, 100 |

Setting the members takes 2.7 ms with 100 keys in each list, and 0.38 s with 100,000: `go test . -run '^$' -bench SetMembers`.

## Streams between peers

`go run ./bench/streams`, real, at commit `34ed883b`: ten processes on two cores, one behind 20 Mbit/s up and 50 down, 60 ms from the others. In the flood eight nodes dial, send, read
and stall as much as they can. Times are the p95 in ms of three runs, each with 20 blocks of 1.5 MB and 1,200 votes a way. The last two rows have `-size 1000 -slots 5`.

| that node | no stream | downloads | uploads | is flooded |
| --- | --- | --- | --- | --- |
| blocks to it | 342, 341, 340 | 354, 360, 357 | 337, 339, 338 | 362, 359, 375 |
| blocks from it | 813, 785, 815 | 766, 827, 765 | 765, 770, 765 | 802, 774, 779 |
| votes to it | 124, 121, 124 | 127, 123, 122 | 124, 125, 121 | 124, 127, 134 |
| votes from it | 81, 51, 82 | 43, 83, 45 | 41, 43, 41 | 66, 44, 46 |
| streams, Mbit/s | | 8.3 to 10.2 | 5.4 to 6.6 | 3.9 to 4.7 in, 6.1 to 6.7 out |
| resident, MB | 76 to 81 | 73 to 82 | 80 to 87 | 144 |
| votes beside small blocks, the slower way | 33, 32, 32 | 32, 32, 32 | 33, 33, 35 | 33, 33, 33 |
| streams beside small blocks, Mbit/s | | 15 | 13 | 9 in, 11 out |

## At `ad5bfa0e`

These stood on that page next. `ad5bfa0e` is a [build](carried-over.md) that is not in this history, and lacks later fixes. Rows that name another commit say so.
Real runs were on otherwise idle virtual machines with 32 AMD EPYC cores and one disk, and [versions](versions.md) has each. The words "this one" and "this version" mean that build.

### The main scenarios

    larklab sim scenarios/NAME.toml --nodes N --seed S --set warmup=9s --set duration=15s --set drain=8s

*Times* gives those three in seconds. Where it is empty, they are the file's. Each key after a name is one more `--set`.
Seeds count from 9101, and each figure is the worst of its seeds. Latencies are in seconds. Sends are for a node and block, with votes, upkeep and the drain.

| scenario | nodes | times | seeds | p50 | p95 | p99 of the slowest class | upload | vote p95 | sends |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| larkspur | 10,000 | 6, 12, 8 | 1 | 0.300 | **0.423** | 0.506 | 1.29 | 0.45 | 247 |
| larkspur | 2,000 | 9, 15, 8 | 3 | 0.305 | **0.424** | 0.530 | 1.30 | 0.45 | 207 |
| fast-chain | 2,000 | | 1 | 0.271 | **0.365** | 0.485 | 1.30 | 0.40 | 99 |
| fast-chain-faults | 2,000 | | 1 | 0.283 | **0.434** | 0.789 | 1.66 | 0.57 | 168 |
| fast-chain-faults | 1,000 | | 1 | 0.295 | **0.477** | 0.917 | 1.61 | 0.82 | 163 |
| hostile-third | 2,000 | 9, 24, 10 | 1 | 0.514 | **0.906** | 1.192 | 1.67 | 1.44 | 477 |
| interrupted | 2,000 | 6, 21, 10 | 1 | 0.912 | **2.361** | 2.537 | 1.39 | 0.44 | 394 |
| shared-links | 2,000 | 9, 15, 8 | 3 | 0.691 | **0.866** | 0.969 | 1.49 | 1.25 | 228 |
| shared-links | 400 | | 3 | 0.605 | **0.778** | 0.906 | 1.60 | 1.10 | 209 |
| shared-links, `shared_link.queue=100ms` | 2,000 | 9, 15, 8 | 1 | 5.269 | **never** | never | 3.39 | 4.22 | 4236 |
| shared-links, `shared_link.queue=100ms` | 800 | 9, 15, 8 | 1 | 1.028 | **1.644** | 1.690 | 1.63 | 1.30 | 609 |
| shared-links, `shared_link.queue=100ms` | 400 | | 3 | 0.834 | **1.038** | 1.191 | 2.05 | 1.33 | 566 |
| small-blocks, `blocks.size=125000`, `blocks.interval=500ms`, `votes.rate=0` | 2,000 | 5, 8, 8 | 1 | 0.242 | **0.326** | 0.377 | 2.09 | | 90 |
| rounds | 2,000 | 9, 15, 8 | 3 | 0.306 | **0.421** | 0.628 | 1.30 | 0.45 | 257 |
| rounds-free-riders | 2,000 | 9, 15, 8 | 1 | 0.392 | **0.581** | 0.772 | 1.80 | 1.06 | 387 |
| vote-bursts | 2,000 | 6, 12, 8 | 1 | 0.334 | **0.443** | 0.535 | 1.30 | 0.44 | 209 |

`fast-chain-faults` **breaks promise 2**: restarted DSL nodes get a few blocks [late](../docs/known-issues.md#late).
With a queue of 100 ms, `shared-links` **[collapses](../docs/known-issues.md#lost-votes) at 2,000 nodes, and breaks promises 2 and 5**. *Never* means not by the end of the run.

On `larkspur` the p95 is the median DSL node, whose 50 Mbit/s need 0.26 s for a block. The floor's p95 is 0.315 s.
Allow a run of 2,000 nodes 7 to 11 GB with `GOGC=70`, or twice that at 5,000 votes a second.

### Faults at peak

500 nodes at `93976ad3`, or just before it, on the seeds 9301 to 9303. The last two rows have `--per-machine 20 --slowdown 0.8`, and two seeds.

| scenario | times | p95 | worst block's p95 | upload |
| --- | --- | --- | --- | --- |
| larkspur | 9, 15, 4 | 0.42, 0.39, 0.45 | 0.45, 0.40, 0.47 | 1.32, 1.30, 1.37 |
| fast-chain-faults | 3, 14, 4 | 0.46, 0.46, 0.49 | 0.56, 0.67, 0.67 | 1.68, 1.62, 1.68 |
| hostile-third | 15, 45, 4 | 0.87, 0.88, 0.70 | 1.18, 1.15, 0.96 | 1.84, 1.92, 1.86 |
| larkspur, on equal machines (`--slow-every 1000`) | 6, 15, 6 | 0.53, 0.52 | 0.55, 0.55 | 1.46, 1.42 |
| larkspur, a third of them at half speed (`--slow-every 3`) | 6, 15, 6 | 0.76, 0.71 | 0.81, 0.75 | 1.49, 1.48 |

The first block after the fault sets the p95 of `hostile-third`. The later ones take 0.53 to 0.67 s. On the first seed of `fast-chain-faults`, a restarted DSL node still lacked a vote when the short run ended, which **breaks promise 5**.

### Head starts

The command is the same. **In every `mempool` row the lab fills the pools for free:** the transactions cross no link.
[A topic that carries them](own-pool.md) costs upload of its own. A streamed block's latency counts from its seal.

| scenario | nodes | times | seeds | p50 | p95 | p99 of the slowest class | upload | vote p95 | sends |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| mempool (free pools) | 2,000 | 9, 15, 8 | 3 | 0.204 | **0.286** | 0.446 | 0.57 | 0.45 | 161 |
| mempool (free pools), `blocks.size=6000000` | 2,000 | 6, 12, 8 | 1 | 0.384 | **0.524** | 1.408 | 0.52 | 0.44 | 255 |
| mempool (free pools), `mempool.private=0.5` | 2,000 | 6, 12, 8 | 1 | 0.293 | **0.380** | 0.449 | 0.97 | 0.43 | 191 |
| mempool (free pools), `mempool.surprise=0.4` | 2,000 | 9, 15, 8 | 1 | 0.219 | **0.287** | 0.441 | 0.87 | 0.44 | 178 |
| mempool (free pools), `mempool.cold=1.0` | 2,000 | 9, 15, 8 | 1 | 0.312 | **0.446** | 0.680 | 1.41 | 0.44 | 202 |
| streamed | 2,000 | 8.999, 9, 8 | 1 | 0.306 | **0.399** | 0.443 | 1.46 | 0.44 | 505 |
| streamed, `blocks.size=12000000` | 2,000 | 8.999, 9, 8 | 1 | 0.378 | **0.512** | 0.727 | 1.34 | 0.44 | 654 |

With `warmup=8999ms` every block is streamed. With 9 s the first is plain, and [DSL nodes can fall behind](../docs/known-issues.md#late).

### Rounds

A [BFT round](../scenarios/README.md#what-is-counted) is a block and two phases of [urgent votes](../docs/protocol/votes.md#urgent-votes) among 200 of 2,000 nodes.
The first two rows are the runs above. The third has one seed, and the times 6, 12, 8.

| scenario | median, s | p95, s |
| --- | --- | --- |
| rounds | **0.561** | 0.627 |
| rounds-free-riders | **0.726** | 0.792 |
| mempool (free pools), `rounds.voters=0.1` | **0.453** | 0.535 |

With all votes at 3,400 bytes, `rounds` has 1.13 times the median and 1.39 times the p95, on one seed. With 1,000 voters that is 1.3 and 1.8, since [slow downlinks are full](votes-large.md#rounds).

### The other scenarios

`larklab sim scenarios/NAME.toml --nodes N --seed 9101`, one run each. `far-joiners` and `long-partition` are the worst of three seeds.
`machine-faults` also has `--per-machine 20 --slowdown 0.85`.

| scenario | nodes | p95, s | worst block's p95 | upload | relays' mean | vote p95 |
| --- | --- | --- | --- | --- | --- | --- |
| bad-links | 300 | **0.465** | 0.62 | 1.41 | 2.7 | 0.44 |
| big-blocks | 300 | **2.834** | 3.04 | 1.37 | 1.5 | 0.43 |
| collapse | 300 | **0.821** | 1.27 | 1.50 | 3.4 | 0.50 |
| dead-delegates | 300 | **0.393** | 0.41 | 1.44 | 2.8 | 0.38 |
| false-reports | 300 | **0.385** | 0.40 | 1.36 | 2.4 | 0.41 |
| far-joiners | 300 | **0.587** | 0.65 | 1.25 | 3.6 | 0.43 |
| flow-caps | 10 | **1.241** | 1.28 | 1.23 | 1.3 | 0.27 |
| free-riders | 300 | **0.448** | 0.52 | 1.75 | 3.2 | 0.44 |
| home-only | 300 | **0.745** | 0.78 | 1.39 | 1.7 | 0.45 |
| home-producer | 300 | **0.953** | 0.98 | 1.34 | 2.4 | 0.41 |
| hostile-beta-2 | 300 | **0.815** | 1.26 | 1.78 | 2.5 | 1.06 |
| hostile-region | 300 | **0.495** | 0.70 | 1.90 | 3.6 | 0.62 |
| hostile-short-slots | 300 | **0.441** | 1.06 | 2.38 | 4.5 | 1.26 |
| jitter | 100 | **0.936** | 0.97 | 1.44 | 1.5 | |
| known-links | 300 | **0.400** | 0.44 | 1.30 | 1.9 | 0.41 |
| liars | 300 | **0.484** | 0.65 | 2.06 | 3.4 | 1.09 |
| long-partition | 300 | **0.498** | 0.64 | 1.32 | 2.6 | 0.29 |
| lopsided | 300 | **0.936** | 1.04 | 1.37 | 2.6 | 0.43 |
| loud-voter | 300 | **0.440** | 0.45 | 1.29 | 2.4 | 0.38 |
| machine-faults | 1,000 | **0.851** | 0.94 | 1.58 | 2.3 | 2.78 |
| mostly-nat | 300 | **0.540** | 0.58 | 1.20 | 2.2 | 0.30 |
| nearly-all-nat | 300 | **0.704** | 0.75 | 1.31 | 1.7 | 0.43 |
| outages | 300 | **0.412** | 0.47 | 1.41 | 2.6 | 0.53 |
| overload | 8 | **14.192** | | 1.14 | 1.6 | |
| picky-relays | 300 | **0.625** | 0.71 | 1.01 | 1.9 | 0.42 |
| policed-producer | 300 | **0.949** | 1.02 | 1.34 | 1.7 | 0.42 |
| policed-receivers | 300 | **1.099** | 1.15 | 1.72 | 1.8 | 0.46 |
| policed-relays | 300 | **0.328** | 0.59 | 1.48 | 2.1 | 0.46 |
| quick-restarts | 300 | **0.316** | 0.47 | 1.95 | 3.9 | 0.47 |
| rotating | 300 | **0.426** | 0.47 | 1.27 | 2.5 | 0.41 |
| small-blocks | 300 | **0.299** | 0.37 | 2.03 | 3.8 | 0.40 |
| streamed | 300 | **0.354** | 0.55 | 1.48 | 2.2 | 0.41 |
| surge | 8 | **2.672** | 2.93 | 1.11 | 1.4 | |
| token-bucket | 300 | **0.412** | 0.47 | 1.26 | 1.8 | 0.43 |
| turncoats | 300 | **0.835** | 1.11 | 1.76 | 2.4 | 1.01 |
| vote-flood | 300 | **0.440** | 0.58 | 1.33 | 2.4 | 0.44 |
| vote-storm | 300 | **0.417** | 0.42 | 1.30 | 2.4 | 0.37 |

Three of them **break promise 2**, with blocks that come [late](../docs/known-issues.md#late) to a node that joins or returns:
`far-joiners` with 1 arrival, `long-partition` with 17, and `machine-faults` with 10.

The relays' mean is that of the worst block. It may be 5, or 4 in `hostile-beta-2`. `home-producer` is bound by the producer's 20 Mbit/s, and `home-only` by the sum of all uplinks.
`overload` counts the time for which calls are held, and its last block is still under way when the run ends. `vote-flood` refuses three casts in five.

### Real, on one machine

    larklab run scenarios/NAME.toml --nodes N --seed S --set warmup=6s --set duration=21s --set drain=4s

The seeds are 9201 to 9203, in turn with the release `92772d5` and the first version, `73d3b33`. A single figure is the worst of the three. CPU includes the link's emulation.

| scenario | nodes | times | version | p95, s | upload | vote p95, s | CPU, ms a node and block |
| --- | --- | --- | --- | --- | --- | --- | --- |
| larkspur | 200 | 6, 21, 4 | this one | **0.47, 0.44, 0.48** | 1.34 | 0.48 | 78, 81, 82 |
| | | | `92772d5` | 0.47, 0.44, 0.47 | 1.43 | 0.46 | 74, 79, 79 |
| | | | `73d3b33` | 1.08, 0.71, 0.69 | 1.81 | 0.52 | 290, 248, 242 |
| vote-storm | 200 | 6, 21, 5 | this one | **0.60, 0.50, 0.51** | 1.45 | 0.50 | 298, 283, 293 |
| | | | `92772d5` | 0.48, 0.47, 0.52 | 1.46 | 0.50 | 257, 275, 283 |
| fast-chain-faults | 100 | | this one | **0.43, 0.37, 0.42** | 1.63 | 0.44 | 61, 58, 56 |
| | | | `92772d5`, which breaks promise 2 | 0.44, 0.41, 0.43 | 1.85 | 0.99 | 62, 56, 56 |

With 200 nodes the shared disk takes up to 0.17 s for a sync at p99. So the runs with [a head start](#head-starts) keep their **stores in memory** (`--scratch /dev/shm`).
Their seeds are 9301 to 9303, and their times 6, 15, 1. The simulator's drain is 3 s.

| scenario | nodes | real p95, s | simulated | real upload |
| --- | --- | --- | --- | --- |
| larkspur | 200 | 0.44, 0.39, 0.41 | 0.38, 0.38, 0.39 | 1.43 |
| mempool (free pools) | 200 | 0.77, 0.35, 0.41 | 0.25, 0.23, 0.28 | 0.65 |
| mempool (free pools), `mempool.private=0.5` | 200 | 0.57, 0.49, 0.43 | 0.32, 0.30, 0.34 | 1.10 |
| mempool (free pools), `mempool.surprise=0.4` | 200 | 0.38, 0.37, 0.43 | 0.25, 0.37, 0.30 | 1.01 |
| mempool (free pools), `mempool.cold=1.0` | 200 | 0.56, 0.42, 0.44 | 0.40, 0.41, 0.42 | 1.57 |
| mempool (free pools), `rounds.voters=0.1` | 200 | 0.35, 0.33, 0.40 | 0.25, 0.23, 0.28 | 0.63 |
| mempool (free pools), `blocks.size=6000000` | 50 | 0.50, 0.56, 0.48 | 0.47, 0.53, 0.44 | 0.50 |
| streamed | 50 | 0.30, 0.34, 0.33 | 0.32, 0.36, 0.36 | 1.35 |
| streamed, `blocks.size=12000000` | 50 | 0.46, 0.60, 0.69 | 0.59, 0.93, 0.61 | 1.30 |

The median round takes 0.51, 0.48 and 0.54 s, and 0.39, 0.38 and 0.43 simulated. With 200 nodes rebuilding at once the machine itself runs late, most of all on the first seed.
With 12 MB the p99 is 3.1 to 4.7 s. On the second seed, both runs with 6 MB **break promise 5**, by refused casts.

Four processes on unshaped loopback, driven over HTTP with fresh random bodies. The journal has the method for [large blocks](large-publish.md) and for [syncs](group-commit.md).
`go test ./bench/publish -bench .` runs the first three loads in one process.

| load | this version | `92772d5` |
| --- | --- | --- |
| One block of 16 MiB, until it is confirmed: median, ms | 226, 211, 209 | 290, 287, 305 |
| The same for 1.5 MB | 29, 31, 29 | 34, 37, 34 |
| Blocks of 2 MB without a pause, MB/s | 122, 143, 133 | 113, 106, 112 |
| Blocks of 2 KB a second, with 64 in flight and syncs of 5 ms | 1,015, 968, 1,009 | 74, 71, 75 |

### Real, on many machines

These are one run each at `ad5bfa0e`, on 125 virtual machines with eight Zen 5 cores ([many machines](../docs/contributing/lab.md#many-machines)):
`larklab run scenarios/NAME.toml --nodes N --seed S --hosts … --host-mtu 60000 --set warmup=9s --set duration=30s --join 40s --settle 25s`.
The last three have `--set drain=20s`, and 2,500 nodes have `--join 20s --settle 15s`. Times are in seconds.

| scenario | nodes | seed | p50 | p95 | p99 | worst block's p95 | upload | vote p95 | votes that arrived | promises |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| larkspur | 10,000 | 9001 | 0.66 | **0.96** | 1.56 | 1.07 | 1.64 | 0.98 | all | kept |
| the same with `92772d5` | 10,000 | 9001 | 0.68 | **1.09** | 10.8 | 1.13 | 2.64 | 1.34 | 99.2% | 2 and 5 broken |
| dead-delegates | 10,000 | 9002 | 0.57 | **0.91** | 1.23 | 0.99 | 1.83 | 1.54 | 99.999% | kept |
| mempool, with pools filled at no cost | 10,000 | 9003 | 0.50 | **0.71** | 0.92 | 0.76 | 0.57 | 0.93 | all | kept |
| larkspur, while ten machines lose power for 4 s and ten are cut off for 14 s | 10,000 | 9004 | 0.68 | **1.07** | 1.52 | 1.25 | 1.71 | 2.34 | 99.999% | **2 broken**: 261 late arrivals |
| vote-storm | 10,000 | 9005 | 0.83 | **1.33** | 5.83 | 1.63 | 1.40 | 11.9 | 98.7% | **2 and 5 broken**: 147 late |
| fast-chain-faults | 2,500 | 9006 | 0.30 | **0.50** | 0.67 | 0.74 | 1.61 | 1.01 | all but 17 pairs | **2 broken**: 60 late |

In `fast-chain-faults` the slowest class is DSL, with a p99 of 0.92 s. The [known issues](../docs/known-issues.md#late) explain the late arrivals.

These machines limit the figures. Their tunnels carry about 2,200 Mbit/s each, so the 1.64 copies of a block for a machine's 80 nodes need 0.72 s.
Their processors are 38% busy in `larkspur`, and 80% in the storm's median second. Their hosts take up to 59% from a few of them. In `larkspur`, 311 nodes had a block later than 1.5 s, nearly all on five such machines.

### Shared machines

Simulated, with 20 nodes on each [machine of two cores](../docs/contributing/lab.md#nodes-that-are-short-of-cpu). Seeds count from 9101, and each figure is the worst of them.

    larklab sim scenarios/NAME.toml --nodes N --seed S --per-machine 20 --slowdown X --set warmup=6s

`vote-storm` adds `--set drain=25s`, or at 2,000 nodes `--set duration=15s --set drain=20s`.
The others add `--slow-every 4 --library-verifier --set duration=30s --set drain=20s`.

| scenario | nodes | slowdown | seeds | p95, s | upload | vote p95, s | votes lost, % | broken promises |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| larkspur | 400 | 1.02 | 3 | **1.065** | 1.49 | 1.14 | under 0.01 | none |
| larkspur | 400 | 2.04 | 1 | **2.826** | 1.35 | never | 5.71 | 2 and 5 |
| hostile-third | 400 | 1.02 | 1 | **2.328** | 1.77 | 3.17 | 0.21 | 5 |
| vote-storm | 2,000 | 1.55 | 1 | **3.655** | 1.41 | never | 8.93 | 2 and 5 |
| vote-storm | 200 | 1.55 | 3 | **1.483** | 1.43 | 14.59 | 1.06 | 5 |
| vote-storm | 100 | 1.8 | 1 | **1.731** | 1.34 | 17.92 | 3.42 | 5 |

Blocks [go first](../docs/protocol/votes.md#short-of-cpu), so votes wait, and those that wait too long are [lost](../docs/known-issues.md#lost-votes). Every lost vote was counted.
A larger network needs more CPU for each node, so the same slowdown costs it more.

With `--set votes.readers=0.1` and the scenario's own times, `vote-storm` at 2,000 nodes and 1.55 has a p95 of **1.27 s** and keeps every promise, on seed 1. That is a later build than the table's.

### A node and its verifier

`taskset -c 0,1 bench/cpu.py OLD NEW --what node --blocks 7`: 20 real nodes, of which two vote, three times in turn. This machine verified votes at the speed of `avx2`.

| votes a second | CPU, ms a node and slot | `92772d5` | peak MB | `92772d5` |
| --- | --- | --- | --- | --- |
| 0 | 23, 24, 23 | 20, 19, 18 | 58 | 54 |
| 500 | 55, 58, 56 | 47, 52, 48 | 65 | 60 |
| 5,000 | 179, 183, 194 | 163, 172, 162 | 117 | 89 |

At 500 votes a second a node so needs about 2% of a core, and far more during each block.
A vote among seven nodes on loopback takes 1 to 2 ms at p95 up to 200 a second, and 63 to 71 ms at 500: `go test . -run '^$' -bench VoteLatency`.

Verifying a vote on one core, as the median of three runs of `go test ./internal/proto/suite -bench VerifyVotes`:

| [verifier](../docs/operations.md#verifying-votes) | µs a vote, in batches of 30 | of 256 |
| --- | --- | --- |
| `avx2`, which leaves batches under 12 to the library | 13 | 7.7 |
| `library` | 19 | 15 |

`avx512-ifma` was [about five times as fast](#the-cost-of-a-node) as `avx2`. Both cache up to 16,384 voters' keys, at about 320 bytes each.

### Calls

`go test ./cmd/larkcast -run '^$' -bench 'Publish|Fetch|Follow' -benchtime 10x`, real, on unshaped loopback and 16 cores. Each cell is
milliseconds through Go, HTTP and the command, as the worst of three runs.

| | 1 KB | 1.5 MB | 16 MiB |
| --- | --- | --- | --- |
| publish, until three nodes confirm | 5.5, 6.0, 18 | 44, 36, 55 | 243, 269, 421 |
| fetch | 0.03, 0.2, 17 | 2.3, 1.9, 24 | 19, 18, 76 |
| follow 16 blocks | 0.3, 3.7, 29 | 25, 28, 72 | 244, 269, 345 |

Setting the members takes 2.8 ms with 100 keys in each list, and 0.44 s with 100,000: `go test . -run '^$' -bench SetMembers`.

### Streams, one topic and CometBFT

`go run ./bench/streams -slots 5`, real: ten processes on eight cores, one behind 20 Mbit/s up and 50 down, 60 ms from the others. In the flood eight nodes dial, send, read
and stall as much as they can. Times are the p95 in ms of three runs, each with five blocks of 1.5 MB and 300 votes a way.

| that node | no stream | downloads | uploads | is flooded | carries a full topic | its topic is flooded |
| --- | --- | --- | --- | --- | --- | --- |
| blocks to it | 340, 344, 341 | 361, 371, 365 | 341, 345, 342 | 364, 362, 363 | 349, 361, 364 | 364, 360, 358 |
| blocks from it | 739, 746, 745 | 743, 748, 751 | 744, 759, 755 | 748, 758, 764 | 758, 770, 779 | 760, 745, 786 |
| votes to it | 122, 111, 126 | 125, 125, 126 | 124, 124, 122 | 125, 125, 127 | 127, 123, 126 | 126, 123, 126 |
| votes from it | 65, 67, 62 | 73, 66, 68 | 68, 66, 78 | 81, 51, 56 | 66, 56, 52 | 53, 75, 56 |
| Mbit/s in | | 9.8 to 10.1 | | 3.0 to 3.9 | 5.4 to 6.7 | 6.3 to 6.6 |
| Mbit/s out | | | 5.4 to 6.9 | 4.7 to 6.2 | 1.1 | 0.4 |
| resident, MB | 72 | 87 to 97 | 82 to 93 | 133 to 141 | 167 to 174 | 170 to 176 |

`go run ./bench/topics -nodes 200` posts 2,000 messages of 250 bytes a second to 200 subscribers, on 100 Mbit/s with round trips of 80 ms.
In three runs, 100.000% came within 2 s, and the p95 was 0.98, 0.99 and 1.00 s. The mean node uploads 1.32 times the messages' bytes, and uses 12% of a core.

`go run -C cometbft ./bench --warmup 8`, with `--heights 16` for large blocks, runs [eight validators](../docs/cometbft.md#the-benchmark) on such links:

| mean ms between blocks | on Larkcast | on CometBFT's own layer, tuned for that size |
| --- | --- | --- |
| 1.5 MB | 432, 425, 418 | 711, 701, 694 |
| 1 KB | 194, 194, 197 | 195, 193, 196 |

### Joining and returning

Simulated: `go test ./internal/lab/faults -run '^$' -bench BenchmarkCatchUp -benchtime 1x`. A node joins 150 ms from its peers, and lacks five minutes of blocks,
or 55 on the gigabit link. The share is what blocks fill of its downlink until it is ready. Ranges are over the peers' uplinks and the queue's length.

| downlink | loss | `down_mbit` declared | share | slowest live block meanwhile, s |
| --- | --- | --- | --- | --- |
| 50 Mbit/s | 1% | yes | 80 to 86% | 0.62 to 0.99 |
| 50 Mbit/s | 1% | no | 78 to 82% | 0.89 to 1.05 |
| 50 Mbit/s | 5% | yes | 73% | 1.05 |
| 1 Gbit/s | 0.1% | no | 75% | 0.39 |

A short backlog fills less of a fast link.

With `-bench ReturnToTheFastChain -first S`, on seeds 9101 to 9103, a DSL node returns to `fast-chain` after a minute. It fetches the missed blocks at 14.0 to 15.6 Mbit/s.
Its live blocks meanwhile take 0.45 to 0.50 s at the median, and 2.0 s at worst.

### One loud voter

Simulated: among 30 nodes, one voter fills up to three quarters of a 10 Mbit/s uplink. These are the cases of `internal/core/votes/loud_test.go` on seeds 9101 to 9130.
Apply [the patch that loops over them](alternatives/loud-voter-figures.patch), and run `go test ./internal/core/votes -run Figures -v`.
The promise is 99.9% of the accepted votes.

| its uplink | delivered |
| --- | --- |
| is steady | all |
| falls to a quarter, while its fastest peers turn mute | all |
| has fallen unseen to 2 Mbit/s before a burst of 1.2 MB | all |
| falls to a twentieth | all |
| falls to a thirtieth | 99.9% or more in 28 of 30 runs, and 99.2% at worst. The loss is counted. |

That safety limits a voter whose relays are all far away: it [refuses casts](../docs/known-issues.md#refused-on-a-sound-link) before its uplink is full.

## 10,000 real nodes at `46bf7e90`

These are of `46bf7e90`, on 125 virtual machines with eight AMD EPYC cores and AVX-512. So 10,000 nodes are ten to a core, and the tunnels between the machines use those cores too.

    larklab run scenarios/NAME.toml --seed S --hosts @FILE --index I --start TIME --host-mtu 60000 --keep-warm 10s

The journal has [each run's seed and times, and where the time goes](where-the-time-goes.md#the-final-code). A cell has one figure for each run, over all machines. Times are in seconds.
The machines' hosts take processors away. *Stolen* is that share while blocks spread, for the first 90% of the arrivals and for the last tenth. *Sound* is the p95 on the machines that lost under 10%.

| 10,000 nodes | p50 | p95 | sound | stolen, % | upload | promises |
| --- | --- | --- | --- | --- | --- | --- |
| larkspur | 0.84, 0.76, 0.77 | **1.48, 1.44, 1.37** | 0.94, 0.88, 0.89 | 11 to 16; 49 to 52 | 1.62 to 1.65 | kept twice. **2 broken** once, by one arrival after 10.8 s. |
| the same with `977975b4`, in turn | 0.89, 0.78, 0.87 | **1.62, 1.40, 1.54** | | not recorded | 1.46 to 1.50 | kept |
| vote-storm, with one reader in ten | 0.84 | **1.49** | 1.01 | 13; 48 | 1.72 | **2 and 5 broken**: 15 late arrivals, and 11 readers lost over 1% of the votes |
| vote-storm, where all read | 3.30 | **6.89** | 6.13 | 8; 26 | 1.45 | **2 and 5 broken**: 1,695 late arrivals, and 8.5% of the votes lost |
| larkspur, while ten machines lose power for 4 s and ten are cut off for 15 s | 0.84 | **1.71** | 1.27 | 14; 53 | 1.72 | **2 and 5 broken**: 1,395 late arrivals, and 85 nodes lost over 1% of the votes |

On `larkspur` the p95 is about the release's, where the aim was 0.7 of it. A node takes 83 to 86 ms of CPU for a block, against 97 to 100, and 72 MB.
The tail is the machines that lose most: the p95 is 1.8 to 2.1 s on those that lose over 30%. The violations that the reports list were on such machines too, except in the storm that all read, which [needs more CPU](../docs/known-issues.md#lost-votes) than a tenth of a core.

The release ran the storm and the power loss only with 2,000 nodes, on 25 other such machines, in turn with this build. Their hosts took 8 to 12% from the first 90%.

| 2,000 nodes | p95 | late arrivals | votes lost, % | `977975b4`: p95 | late arrivals | votes lost, % |
| --- | --- | --- | --- | --- | --- | --- |
| vote-storm, where all read | **2.95, 3.05** | 4, 0 | 1.2, 0.8 | **8.84, 3.90** | 156, 347 | 5.0, 7.1 |
| larkspur, while two machines lose power and two are cut off | **1.03** | 3 | 0 | **1.55** | 422 | under 0.01 |

## `46bf7e90` beside `977975b4` and the first version

The wide chain is of `46bf7e90`, on 125 such machines. *Stolen* is the hosts' share for the first 90% of the arrivals, and for the last tenth.

| the wide chain, one node a machine | p50 | p95 | stolen, % | upload | MB at p95 | promises |
| --- | --- | --- | --- | --- | --- | --- |
| wide-chain | 0.80, 0.73, 0.72 | **1.29, 1.06, 1.10** | 11 to 12; 34 to 39 | 1.56 to 1.63 | 455 to 535 | kept |
| wide-chain-halves, in blocks of up to 16 MiB | 0.47, 0.51 | **0.61, 1.30** | 11 to 13; 31 to 38 | 1.66, 1.58 | 379, 424 | kept |
| its second seed with `977975b4` | 0.87 | **2.44** | not recorded | 1.54 | 759 | **5 broken**: 1.2% of the votes lost |

The aims were 1.2 s, and a quarter of the release's time in halves. On that seed the slowest halves had a producer that lost half of its processors.

On 32 EPYC cores and one shared disk, in turn, on the seeds 9501 to 9503: `larklab run scenarios/larkspur.toml --nodes 300 --seed S --set warmup=3s --set duration=15s --set drain=3s`.
With 200 nodes those times are 6, 21 and 4 s. `73d3b33` is the first version. The journal has [each run](final-against-the-release.md).

| nodes | build | p95, s | upload | CPU, ms a node and block | MB at p95 |
| --- | --- | --- | --- | --- | --- |
| 300 | `46bf7e90` | **0.56, 0.52, 0.57** | 1.33, 1.33, 1.31 | 71, 70, 73 | 64 |
| | `977975b4` | 0.61, 0.57, 0.63 | 1.44, 1.43, 1.42 | 76, 75, 82 | 65 to 66 |
| 200 | `46bf7e90` | **0.46, 0.41, 0.92** | 1.29, 1.27, 1.38 | 75, 74, 84 | 67 to 69 |
| | `73d3b33` | 0.90, 0.71, 0.66 | 1.62, 1.54, 1.58 | 261, 245, 233 | 216 to 220 |

The aim of 0.8 of the release's p95 and CPU is missed. The host took five cores during the run with 0.92 s, and under a quarter of one during the others.

Real, at `46bf7e90`: `go run ./bench/throughput -sizes 131072,1500000,16777216 -duration 4s -rounds 3 OLD NEW`. The nodes are on loopback, and a relay on four EPYC cores without AVX-512 IFMA
forwards three copies. CPU is ms for a megabyte, as medians. The [journal](data-path.md) has the roofline.

| block | MB/s | `977975b4` | CPU: producer, relay, leaf | `977975b4` |
| --- | --- | --- | --- | --- |
| 128 KB | 135, 139, 156 | 46, 49, 42 | 14.7, 14.5, 7.7 | 19.3, 24.5, 11.3 |
| 1.5 MB | 298, 313, 289 | 90, 99, 98 | 8.7, 7.3, 3.4 | 10.4, 11.7, 7.0 |
| 16 MiB | 312, 330, 320 | 100, 105, 95 | 7.6, 6.8, 3.2 | 9.5, 10.8, 6.5 |

Real, shortly before `2ba819af`: 24 nodes on an idle EPYC without AVX-512 IFMA, at 5,000 votes a second beside 1.5 MB every 3 s. [The journal](votes-groups.md#what-a-reader-of-all-pays) has the benchmark.

| ms of CPU a second, in three runs | this build | `977975b4` |
| --- | --- | --- |
| a node that reads all votes | 61, 61, 62 | 81, 75, 80 |
| one that [reads none](../docs/api.md#votes) | 6.4, 6.7, 7.4 | 80, 72, 81 |

At that rate votes wait for larger batches, so their p95 was 0.25 s, against that release's 0.10. Urgent votes do not wait.
