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

## Cost

A stamp takes 2 to 5 bytes in a message, and a weak pointer in memory. A node that gets transactions from peers reads and hashes each block once more, as one that got posts did. The index takes about 50 bytes for a transaction. None of this was measured.
