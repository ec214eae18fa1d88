# A topic is no mempool

## The problem

Testers, who were models, showed six faults on real chains, and CometBFT's own layer had none of them: a restart committed transactions again, transactions with
nonces stuck for minutes, a resent one waited 138 s, a slow `CheckTx` stranded two thirds of a burst, and the reposts either crawled or never got past 256 leftovers.
A topic has no order, remembers rejections, and offers what has been committed. CometBFT's reactor walks the mempool for each peer, and so has none of those traits.

## Options

| option | outcome |
| --- | --- |
| Mend each: ordered batches, an attempt number, a cursor for reposts, remembered verdicts | Not built. It is four mechanisms that together imitate the reactor. |
| Let the reactor carry everything on the peer streams, as it did large transactions | Chosen. All six cases pass, and the reposts and the topic's stand-in peer are deleted. |
| Drop the topic | Nodes without CometBFT post on it, and so do nodes of `f7e2ce67`. |

Three things followed from the choice.

- The topic still offers a post for 10 s, and a restarted mempool has an empty cache. So a node subscribes only when it has synced and has the last two minutes
  of blocks, and rejects their transactions. After state sync it waits for that long.
- The reactor holds back from a peer that seems a block behind, and heights were polled every 2 s. They are now also asked for after each block. Pushing our own
  height was considered and not built: it could overtake the block sync reactor's answer, and CometBFT bans a peer whose height falls.
- Transactions now depend on the graph of peers, which a long partition splits for good. So a node swaps a peer about once a minute. A new peer is sent the whole mempool.

## Cost

Real processes on loopback, one run each on a busy machine: 14 nodes with 13 peers each, a halted chain, and transactions of 250 bytes.

| | topic | reactor |
| --- | --- | --- |
| From the RPC to a validator's mempool, median and worst of 30 | 115 and 341 ms | 106 and 108 ms |
| A node's upload for each byte of 2,000 transactions, with all headers | 2.9 | 16.0 |

Upload now grows with the number of peers, as on CometBFT's own layer. Each hop takes CometBFT's flush time, 100 ms by default.
