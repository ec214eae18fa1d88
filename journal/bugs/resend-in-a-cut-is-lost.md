# A failed transaction that is sent again through a node in a cut is lost

**Fixed**, but for one case below. **Found by** the author of [stamps](../cometbft-stamps.md), and its second cause by an independent tester. Both are models.

## How it showed

Three full nodes are cut off. A transaction for each fails in its block, and is sent again through that node about a second into the cut. Each should then be in the chain twice.
Three others leave those nodes just before the cut and fail, and should be there once. These are real processes, with one run for each row.

| | resend, after a cut of 8, 20 and 45 s | the ones from before the cut |
| --- | --- | --- |
| `977975b4` | all lost | once |
| stamps | all lost | once |
| stamps with times | all lost. In another run, cuts of 3 and 6 s lost none, and one of 12 s did. | once |
| **and displaced entries** | all committed, once more | once |
| CometBFT's own layer | all committed, and 4 times each in all | 2, 6 and 1 times |

## First cause: the stamp is too low

The node stamps an entry when it writes it to a stream, and does not yet know of the cut. Later it cannot tell whether that copy is the one in the block. A time can.

| option | outcome |
| --- | --- |
| Stamp again after a cut. | Not built. It repeats what did arrive. |
| Ask a peer before each first offer. | Not built. It adds a round trip to each transaction. |
| Give each submission an ID. | Not built. It repeats a transaction that its user gave to two nodes at once. |
| Compare the wall clock with the block's time. | Not built. A clock that is a second ahead repeats all. |
| **Tell the time on the receiver's clock.** | Built. |

Each StatusResponse, which peers exchange anyway, has the sender's monotonic clock. So a node knows the least that a peer's clock read when an entry first left.
The peer remembers when it learned of each height, and raises the stamp to the height of that time. A message may wait in a stream for any time, and relays pass the time on.
Each step errs early, by the way of the fastest of 8 readings and by 100 ppm, so it cannot raise a stamp past the entry's own block.
A machine that is suspended and wakes with both of its clocks behind breaks that bound. Then the cache and `CheckTx` decide.

## Second cause: the node's own mempool drops it

The wrong guess was that the stamp was all. The sessions ended some 7 s into a cut. After it, catch-up brought the blocks before the search had found a peer.
The block with the failure then took the resend out of the mempool, since CometBFT goes by the bytes. That hit a resend at any time in a cut. CometBFT's own layer gets blocks and offers transactions on one connection.

The node now keeps an entry that a late block takes out, if it failed there. For two minutes it offers it to each peer that has joined or ended a silence since, and has that block. The peer judges by the stamp, as for any other.
Blocks that come in time keep nothing, so a chain that runs normally sends no more than before. Peers of `977975b4` could not judge, and get none.

## What is left

A peer that had restarted since did not know the height of that time. It now saves when it learned of each height, on its wall clock and without a sync, and `APeerThatHasRestartedSinceTakesWhatLeftAfterItsFailure` passes.
If that clock is stepped forward while the node is down, the stamps of that time are too high, and the cache and `CheckTx` decide.

A peer that was down or cut off too never knew it, and a node whose wall clock was behind took no block for late. Both now go [by the precommits](resend-through-peers-that-were-away.md), which fails only while such a peer catches up after a start.

## Tests

`WhatIsAcceptedAsACutBeginsIsStampedAfterIt` demanded that the sender stamp again. `ANodeThatLaggedBeforeALongCutStampsWhatItHadSent` forbids that, in a scene that looks the same to the node.
Its scene is now `WhatIsAcceptedAsACutBeginsTellsTheNextPeerWhenItLeft`, and its outcome `WhatLeftAfterItsFailureIsCommittedAgainThoughItsStampIsOlder`, which also demands that an earlier copy be dropped.
`AResendOutlastsTheLateBlockInWhichItFailed` has the second cause.
