# The receiver decides which transaction is a repeat

## Problem

A mempool offers all that it has to each new peer. If its node lags, the chain may have committed some of that long ago.
[The earlier design](cometbft-repeats.md) had the sender guess what had reached the chain, from which peers it had had and when they fell silent.
Each guess [repeated](bugs/reoffers-commit-twice.md) some transactions or [withheld](bugs/level-node-withholds-after-a-cut.md) [others](bugs/lagging-peer-counts-as-a-carrier.md), since a sender that lags lacks the blocks that tell.
The receiver has them. It lacked only a way to tell a stale entry from a failed transaction that its user has sent again.

## Decision

**Each entry of a mempool has a stamp: no block up to that height has this submission. A receiver drops a transaction if one of its blocks above the stamp has it.**
A transaction is in no block before it leaves its first node, so it is stamped then. Each receiver raises the stamp to the height that it has checked.
Carriers, backlogs, standings, the second offer of the whole mempool and the listing of it every 2 s are deleted.

| option | outcome |
| --- | --- |
| The sender holds back what it thinks has reached the chain. | The earlier design: see the table below. |
| The stamp is the height that the sender has applied. | Not built. It loses a failed transaction that is sent again through a node that lags. |
| The stamp is an age. | Not built. A message can wait for 30 s in a stream, and clocks differ. |
| The stamp is the highest of the node's blocks, its peers' heights, and the votes that its inbox has seen. | Built, and wrong: of 8 resends through a slow node it lost 4. The inbox waits for the lock of consensus, which is held while a block is executed. |
| **The same, with the votes as the judge sees them.** | All 8, in each run. A vote for a block precedes the user's knowledge of its result. [Only precommits count](bugs/prevotes-stamp-too-high.md). |
| The sender asks a peer for its height before each first offer. | Not built. It adds a round trip to each transaction. A peer that is silent for 4 s gets none instead, so what is accepted in a cut is stamped after it. |

A stamp that is too high lets a repeat through to the cache and `CheckTx`, as on CometBFT's own layer. One that is too low drops a resend. So each doubt takes the higher.

A receiver that finds the transaction in a block which is being executed waits for that. Else it would drop one nonce, and refuse the next.

With `discard_abci_responses`, the node now keeps a byte for each transaction, so that a start refills the cache there too. That serves the RPC and peers of `977975b4`, whose offers have no stamp.

## Real runs

A model ran these on processes, with a slow application on the full nodes, caches of 50 unless they restart, and cuts by a firewall. Each ran once on each layer, on busy cores.

| scene | CometBFT's own layer | `977975b4` | with stamps |
| --- | --- | --- | --- |
| A level node takes 6 nonces in a cut of 45 s. | all in 5 s | none in 60 s | all in 2 s |
| Two nodes that lag are cut off together, and take one each. | both in 10 s | none in 60 s | both in 5 s |
| A node that lags takes a sound and a failing one, and is paused for 140 s. | both twice | both twice | both once |
| Validators that discard results restart, beside a node that lags. | twice | once | once |
| Eight that have failed are sent again at once, through a node that lags. | all | all | all |

In mixed chains, with the validators on one release and the full node on the other, the resends all came and a pause of 35 s repeated nothing. The cut's nonces came in 2 s through a full node with stamps, and were still withheld by one of `977975b4`.
Five nodes went from `977975b4` to stamps one by one, and all 500 nonces that were sent meanwhile were committed once.

## What is left

- The index of committed transactions is bounded, and cannot read pruned blocks. Beyond that the cache and `CheckTx` decide.
- A resend in the first 4 s of a cut had too low a stamp. That is [fixed](bugs/resend-in-a-cut-is-lost.md), unless no peer remembers that time.
- A peer of `977975b4` checks only posts, against two minutes of blocks. A node that lags marks what it offers such a peer again, and keeps older entries for other peers.

## A second model's runs

Seven processes, one a validator behind a sentry, each took about 20 nonces a second and a failing transaction after every fifth. Caches held 200. A node's own user waited for its transactions before that node was restarted. Each scene ran once.

| scene | accepted | lost | committed again |
| --- | --- | --- | --- |
| Three cuts, two pauses and two kills | 14,275 | 0 | 136 |
| The same, [with precommits only](bugs/prevotes-stamp-too-high.md) | 13,898 | 0 | 0 |
| An upgrade from `977975b4`, node by node | 7,368 | 0 | 80, all before its end |
| The same restarts, with `977975b4` alone | 7,515 | 0 | 87 |

The first six repeats of each run were looked at, and are all transactions that fail. `977975b4` sends no stamps, so its copies pass.

## Cost

A stamp with its time takes about 10 bytes in a message. A node that gets transactions from peers hashes each copy, and reads and hashes each block, once more.

Six real processes shared three cores of an overloaded machine, and two of them kept 8,000 transactions of 235 bytes in their mempools. The versions ran in turn, for 12 s each.

| | `977975b4` | with stamps |
| --- | --- | --- |
| Transactions a second | 5,453, 4,675, 5,315 | 4,374, 3,396, 3,488 |
| CPU for each on each node, µs | 77, 86, 85 | 100, 133, 125 |
| Mean peak memory, MiB | 231, 222, 231 | 240, 224, 235 |
| Transactions a second, if `CheckTx` takes 1 ms | 678, 689 | 693, 687 |

So a slow `CheckTx` costs nothing more: CometBFT's local clients make one call at a time anyway. **Nodes that are short of CPU committed 20 to 34% less,** until [copies were made cheap](#winning-it-back).

A profile gave about 15% to the stamps and the index, much of it for weak pointers and for copies that the cache then refused. Stamps now go by address, and only an entry gets one. Copies wait only for copies of the same transaction, and byte counters are looked up once.
On six cores the CPU was 144 and 149 µs before, and 131 to 145 with all but the counters, where `977975b4` took 93 to 105. That gain is hardly more than the noise, and no change was measured alone. What is left is spread over the index, the stamps and the garbage collector.
The connector of `977975b4` on the later Larkcast took 87 and 89 µs, against 70 and 84, so a part may lie outside the connector.

## Winning it back

A model measured again with [this program](alternatives/cometbft-txrate.patch): six validators on loopback and three cores, of which three keep 8,000 transactions of 235 bytes in their mempools. The builds ran in turn, for 11 s each, on a machine that had other work.

The profile showed that the stamps themselves were not the largest cost. Most transactions that a node gets are copies. For each, CometBFT's reactor hashes the bytes twice more, and prints them in hex for a log line that is dropped.
That costs `977975b4` as much, so it is where the stamps' price could be won back. The connector has the hash already, and now answers for a copy itself while it is sure that the mempool's cache would refuse it:
the entry came since the last commit, and the reactor has offered it to some peer, so it passed `CheckTx`. It then also remembers not to send it back. About half of the cache's work went.

| build | transactions a second | CPU for each on each node, µs |
| --- | --- | --- |
| `977975b4` | 5,588, 6,028, 5,720 | 85, 79, 84 |
| with stamps | 4,842, 5,343, 4,827 | 102, 92, 103 |
| and cheap copies | 5,682, 5,752, 5,506 | 86, 81, 85 |
| and a send that tries without a timer first (not kept) | 5,582, 5,699, 5,490 | 82, 84, 87 |
| and 16 transactions queued for a peer, in place of one (not kept: up to 16 MiB a peer) | 6,128, 5,722, 6,373 | 78, 84, 75 |

| a second series | | |
| --- | --- | --- |
| `977975b4` | 5,833, 5,846, 5,745 | 83, 79, 81 |
| cheap copies | 5,725, 5,293, 5,550 | 82, 80, 84 |
| **and 4 queued** | 6,094, 5,366, 5,772 | 76, 77, 81 |

In the second round of that series our two builds got only 2.5 of the three cores. So the loss of 13% is gone, within the noise, and there is no gain beyond it.
A third of the CPU is still CometBFT's connection, with one message for each transaction and peer. Batches would need a new format for the stamps, and were not built.
