# CometBFT with no other network

Transactions have since [left the topic](cometbft-transactions.md).

## The problem

A trial ran CometBFT's proposals and votes over Larkcast, but could not drop CometBFT's own layer. An unlisted node's transactions were refused,
state sync was impossible, a joiner after the retention stayed at height 0, and with vote extensions a restarted validator never caught up.
The trial also had unbounded buffers, and reached the consensus state by reflection.

The goal was all of that working, and with eight validators, 80 ms round trips and 100 Mbit/s, 1.5 MB blocks three times as fast as on
CometBFT's own layer at its best, and small ones no slower. **The first was met and the three times was not:** it is 1.5. Small blocks tie.

## The design

[The manual](../docs/cometbft.md) has what was built. The other options here were weighed by reading CometBFT's code, and not built.

| question | chosen | not chosen |
| --- | --- | --- |
| Reaching consensus | `ConfigureRPC` exports the state, and the event bus tells of own messages once they are in the log. | Reflection. Wrapping the signer, which sees a vote before the log has it, and never sees the block. |
| Block sync, snapshots, evidence | CometBFT's reactors, with a `p2p.Peer` on a stream. | A `p2p.Transport`, whose methods take an unexported type. |
| The light client | A Unix socket that leads to a stream, and four RPC calls at its other end. The operator names the servers. | Any provider: a header's hash covers two of the consensus parameters and no proposer priority, so a stranger could lie about the rest. |
| Repair | One stateless request when consensus stalls or lags. Its answer has the commits with their extensions. | Repeating own votes, which cannot bring a dead voter's. The next block's commit, which has no extensions. The consensus reactor's gossip, which sends every block again, and catches up one height in a few round trips. |
| A proposal whose turn is unknown | Accept it up to one height beyond where a third of the power votes. | Defer it. A node that lags by two heights would stop relaying, and pull each block by itself. |

## The roofline

One copy leaves the proposer in 120 ms. It needs a second hop, since seven copies take 840 ms. Two rounds of votes follow.
That is 120 + 2 × 40 + 2 × 40 = 280 ms with no computing at all. One traced height took 428 ms:

| step | ms |
| --- | --- |
| CometBFT executes the last block and makes the next | 29 |
| It syncs the 23 parts to its log, one by one | 25 |
| Larkcast codes and saves the block | 10 |
| The push | 242 |
| The receivers read it, and CometBFT logs, checks and signs | 29 |
| Prevotes and precommits | 93 |

A small block's floor is three hops, 120 ms. Larkcast takes four, since even one stripe goes through a delegate.

## Tuning CometBFT's own layer

All figures are of real processes on four cores of a busy machine, in mean ms a block, with `timeout_commit = 0`. The proposer makes up random bytes.
Unless a row says otherwise: gossip sleeps 5 ms, flushes 1 ms, no rate limit, BBR, an initial window of 100 and no slow start after idling. Each is one run of 8 to 24 heights.

| peers | other settings | 1.5 MB | 1 KB |
| --- | --- | --- | --- |
| 7 | 100 ms sleeps and flushes; for large blocks 5.12 MB/s too | 1,320 | 601 |
| 7 | | 1,111 | 204 |
| 7 | 1 ms sleeps; or 2 ms and no flush delay | | 193; 193 |
| 7 | Reno; 16 KB unsent; 1.7 MB/s; 5.12 MB/s | 1,067; 1,125; 1,109; 1,098 | |
| 4 | | 817 | |
| 3 | | 728 | 285 |
| 3 | **4 MB/s** | **684** | |
| 3 | 16 KB unsent; 16 KB packets and 2 ms sleeps at 4 and 5 MB/s | 717; 747; 729 | |
| 2 | as it is; Reno; 16 KB packets and 2 ms sleeps | 876; 856; 788 | 425 |

The guess was that sleeps and rates were all there was to tune. The number of peers matters more: in a full mesh each node uploads 10 MB for a block of 1.5.
A third of 684 ms is below the roofline, so no network reaches three times against it while the block's bytes have to travel.

## The result

`go run -C cometbft ./bench --warmup 8`, with `--heights 16` for large blocks. Three runs each, in turn:

| | Larkcast | own layer, 3 peers | own layer, 7 peers |
| --- | --- | --- | --- |
| 1.5 MB | 449, 467, 458 | 690, 721, 765 | 1,120, 1,094, 1,115 |
| MB that a node sends for one | 1.8 | 3.5 | 10.2 |
| 1 KB | 198, 207, 206 | | 203, 210, 202 |

No setting of the own layer is best for both sizes. With blocks filled through saturated mempools (`--tx-size 10000`, one run each), Larkcast took 530 ms,
and the own layer 842 with two peers and 882 with three. That run had the head start, whose gain alone was not measured.

## What went wrong

**Most nodes did not relay.** The first runs took 276 ms for small blocks and 535 to 561 for large ones. A trace showed every vote taking two hops, always through the same node.
Six of eight nodes had the reach `unknown`: all were bootstrap nodes and had dialed each other, so no stranger was left to prove anything. The protocol counts a bootstrap node as reachable,
but the overlay learned that only by dialing its own address, which the resolver removes from the list. Telling the overlay gave 194 and 466 ms.
Presuming it from the start also changed every simulated run, and failed three fixed fault schedules. Presuming it only after a check that decides nothing fails none.
Nodes that start together and are not bootstrap nodes were not looked at.

**CometBFT panics at a peer that its consensus reactor was not given,** when it credits that peer with a vote. So messages reach consensus under IDs that no peer has.

**A gap would not come.** In the test with a retention of seconds, a node that returned after the validators' first pruning still got every block.
The serving cache was the wrong guess. The counts on disk fit each producer keeping its own blocks, and after the next pruning the gap came. Why they are kept was not found.

## Validators that leave and return

A key that leaves is sealed after 90 minutes, which needed no change here. A model checked that on processes, with clocks that jumped by 100 minutes at restarts of the whole chain.
A validator left, returned after a jump, left again, and returned after another. One node missed the first return. Each time the validator then signed 8 of 8 blocks and proposed 2, all in round 0, and no node needed parts from catch-up.
