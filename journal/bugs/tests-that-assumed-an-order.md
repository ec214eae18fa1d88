# Two tests passed only if things happened in their usual order

**Found by** a developer, a model.

## How it showed

Each failed now and then under [`test/jitter`](../../test/jitter), on an overloaded machine.

## Cause

- `TestAJudgeSeesUnsealedBlocksOnlyIfItAsks` sent one hint, and waited for three nodes to count it. A hint is never repaired, and a node that refuses one relays nothing, so the producer can reach its bound on upload first. A refusal is also counted only if the hint is offered again after the verdict. It failed 1 run of 144.
- `TestTenLateBlocksShowInMetricsStatusAndLog` pauses a node in its judge of the first block. Later blocks that had begun to arrive by then were late for their `transfer`, and not for being `paused`.

## Fix

The first lets its draft grow until each node has had a hint. The second publishes the later blocks once the pause has begun. Both assert what they did.

## Test

Those two.

## Cost

None.
