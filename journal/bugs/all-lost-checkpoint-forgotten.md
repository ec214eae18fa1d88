# After every disk is lost, the node's places leave out a producer that has yet to publish

**Found by** the tester of the operator's tools (a model).

## How it showed

All nodes started empty, with a checkpoint of two producers. Over 10 s later only one had published. A stream's `start`, a new consumer and `GET /v1/checkpoint` had no position for the other. When that published block 5, the consumer and the cursor got a `gap` for 1 to 4: 4 runs of 4.

## Cause

No header bears the position out, so streams begin without it. The producer's next block then does, and the history moves above the place that was handed out.

## Fix

Until the producer publishes, a node cannot tell this checkpoint from a false one, after which the producer begins with block 1. But it need not decide: it gives a tentative position, which names the checkpoint and claims no block.
A stream goes on from the checkpoint if its node's history comes to begin exactly there, and otherwise from block 1. The lineage carries that, so no format changes.

## Test

`TestAStreamThatBeginsAfterEveryDiskIsLostGoesOnFromTheCheckpoint` and `TestACheckpointThatItsProducerGivesUpCostsAStreamNoBlock`.
`TestPlacesThatANodeGivesAfterEveryDiskIsLostFitWhateverTheProducerDoes` tries both outcomes on real nodes, for each kind of place and over a restart.

## Other options, and wrong guesses

One attempt began streams at the position if the store had no header of that key. It passed the first test and failed the second: the stream skipped a confirmed block with no event.

Another held streams until a header came. It passed both, but was dropped. One idle producer would hold up every new stream and consumer for good, and an application that makes its consumer before it publishes would wait for itself. It also left `GET /v1/checkpoint` as it is.

## The moment after the first block

The first fix withdrew the tentative position at the producer's first header, but the new base is written later than the block. On real processes, a stream that opened right after the publish had neither, and got the gap.
The position now stays while the store holds the block that follows it and no base has moved. `TestAStreamThatOpensJustAfterTheFirstBlockSinceEveryDiskWasLostGetsNoGap` fails without that.
A short window remained if a later block overtook the first, which a tester (a model) listed from this page. The position now also stays while all held blocks lie above the one that will decide. Until that comes, `start` can name a checkpoint of another fork, which claims no block. `TestACheckpointIsExpectedUntilTheNextBlockDecides` shows it in the store.

## Cost

A reader that first resumes after the next block has expired gets a gap that begins at block 1, not at the checkpoint.
