# Which repeats of a transaction the connector stops

[Stamps](cometbft-stamps.md) have since replaced the rules for further peers, and the mark between nodes that take them.

## Problem

No transaction may be lost or committed twice where CometBFT's own layer would not do so. That layer lets a user send the bytes of a failed transaction again.
The connector adds two ways to a repeat: the topic offers posts to a node that does not yet know that it lags, and each swap makes a mempool offer all that it has.
Three fixes had a node guess from heights and results whether a peer's transaction was stale. A stale one and a resent one look the same, so each guess [repeated](bugs/topic-commits-failed-transactions-again.md) or [lost](bugs/resent-transaction-is-dropped.md) some.

## Options

Only the first and the chosen ones were built.

| option | outcome |
| --- | --- |
| The receiver guesses. | It lost a resend through a node that lagged, and forgot after two minutes. |
| The topic's judge first asks its peers for their heights. | One liar stops it, or else a majority of the peers decides, and on the small side of a partition all lag. |
| Mempools pass no post on. | A post would not get past a node that has yet to subscribe. |
| **A mempool marks posts, and each node checks marked ones as the topic's judge does.** | No guess and no wait. After a pause of 20 s, none of 140 failed posts came again. |
| A node that lags swaps no peer. | A sync needs its swaps, and other nodes' swaps dial it anyway. |
| A further peer gets nothing until the node has caught up. | New transactions would wait as well, and be stale by then. |
| **A further peer gets the mempool's earlier transactions only once the node is within a block of it.** | New ones pass. If any earlier one is left by then, the whole mempool follows in its order. |

## What is left

[A later fix](bugs/reoffers-commit-twice.md) covers a node that has lost all peers, and no longer takes a lead of one block for level.
If a node that lags has such a peer, and the chain loses a transaction that it was given, that waits until the node has caught up.
A post within two bytes of `max_tx_bytes` has no room for the mark, and an earlier release drops the mark.
