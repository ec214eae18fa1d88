# Tests passed only if things happened in their usual order

**Found by** a developer, a model.

## How it showed

Each failed now and then under [`test/jitter`](../../test/jitter), on an overloaded machine.

## Cause

- `TestAJudgeSeesUnsealedBlocksOnlyIfItAsks` sent one hint, and waited for three nodes to count it. A hint is never repaired, and a node that refuses one relays nothing, so a node whose reach was still unknown got none if both refusers were its relays. A refusal is also counted only if the hint is offered again after the verdict. It failed 1 run of 144.
- `TestTenLateBlocksShowInMetricsStatusAndLog` pauses a node in its judge of the first block. Later blocks that had begun to arrive by then were late for their `transfer`, and not for being `paused`. And the event loop now waits only 2 s for a judge, so the last blocks were `deferred` if the publishes took half a second.

## Fix

The first advertises every node, and lets its draft grow until each has had a hint. The second holds the event loop itself, before the first block. Both assert what they did.

A first fix of each mended only one of its two causes, and still failed 1 run of 144.

## Test

Those two.

## Cost

None.

## Two more

`TestEveryNodeGetsBlocksWithKnownTransactionsWhateverItsPool` failed once under `-race`: the node with a poisoned pool had used it for none of seven blocks. A head start is only a race with the push. It now publishes until each pool has been used, and checks every block as before.

`TestHintsPassAGuardAndOutliveNoAbandonedDraft` got no bytes from its one block's hint in 3 runs of 80, at a load of 150. It likewise goes on until a block has used its hint.
