# A node that lagged still repeated transactions, and withheld one

**Found by** an independent tester (a model), on real processes, in [the fix for swaps](swaps-commit-twice.md). [Stamps](../cometbft-stamps.md) have since replaced these rules, and ended what was left.

| case | cause | fix |
| --- | --- | --- |
| A sentry that lagged withheld what it had taken during a cut. | Its private peer counted as a way to the chain. | It no longer counts. |
| A node that lagged was paused for 9 s, and repeated two. | Its streams had ended in the pause. With no peer left, all was offered again. | The node remembers the mempool that its last peers had. |
| Two nodes that lagged met, and the second passed the first's mempool on. | Neither was ahead. | The backlog also waits while the votes show a lag. |
| A node was paused for 35 s, 1 s after it took two. Both came again. | No peer was heard after they were sent, so they looked like those that a cut has swallowed. | If the node kept up before the silence, all that it had when its last peer left waits until it is level. If it lagged, it may never be level, so it sends the last ones at once, marked as posts. Peers drop those if they are committed. |
| A swap while a block was executed repeated its failed transactions in the next. | A lead of one block counted as level. | Level means that the node has applied all that the peer has stored. One that stays a block behind sends the backlog as posts. |
| A validator that had restarted took a committed one from a peer that lagged. CometBFT's own layer does so too. | The mempool's cache was empty. | A start refills it from the last blocks and their results. |

A successful transaction comes again only if the others' caches have overflowed, and `CheckTx` takes it.

## Test

`TestWhatANodeThatLagsOffersToItsNextPeer` has the first five, and `TestAPeerBringsNoTransactionFromItsRPCBackAfterARestart` the last. Each failed before.
`TestANodeThatLaggedBeforeACutOffersItsLastTransactionsAsPosts` and `TestABacklogGoesAsPostsWhileTheNodeStaysABlockBehindAndPlainOnceItIsLevel` show what such nodes send without waiting.
`TestANodeThatLagsOffersItsMempoolToAFurtherPeerOnlyOnceItIsLevel` took a lead of one block for level, which was the bug. Its level peers now tell the node's own height.

On real processes, a full node took a sound and a failing transaction, and 0.3 s later was paused or cut off for 35 s. In a cut it took four more. The caches held 50, and overflowed. Each case ran once.

| the node | before | after | CometBFT's own layer |
| --- | --- | --- | --- |
| level, paused | both twice | all once | all once |
| level, cut off | both twice | all once, within 2 s | all once, within 1 s |
| ever further behind, paused | both twice | all once | all once |
| ever further behind, cut off | both twice | all once, within 1 s | all once, within 1 s |

## What is left

- With `discard_abci_responses` a start cannot tell what succeeded, and to refuse all [loses a resend](resent-transaction-is-dropped.md). `TestAPeerBringsNoTransactionBackToARestartedNodeThatDiscardsResults` is expected to fail.
- Peers of `f7e2ce67` ignore the mark. `TestANodeThatLaggedBeforeACutRepeatsNothingThroughAnEarlierRelease` is expected to fail. To hold back from them would strand what a cut has swallowed, at a node that never catches up.
- The mark covers two minutes. After a pause of 140 s a node that lagged repeated both, on CometBFT's own layer too. In that run the failing one also came in two blocks in a row, long before the pause ended. A level node repeated none.
- A failed transaction that is sent again in a cut's first seconds, through a node that has yet to apply its failure, counts as the one that failed. That comes from reading, and was not run.

## Cost

The mempool is listed every 2 s, and two lists keep their transactions in memory.
What a node that was level takes until its last peer leaves [waits until it has caught up](level-node-withholds-after-a-cut.md). That is a cut's first 26 to 34 s, and a slow node needs minutes. [Two nodes that lag](lagging-peer-counts-as-a-carrier.md) can withhold for good. Both bugs are open.
A start reads up to 64 MiB of blocks, and a restart no longer lets the bytes of a successful transaction in again.
