# Earlier figures

These stood in [performance](../docs/performance.md) until `ad5bfa0e` was measured. They keep the targets of their day.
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
