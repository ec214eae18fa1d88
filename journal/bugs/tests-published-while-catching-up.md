# Tests used a node that was still catching up

**Found by** a developer, a model, with `-race` on overloaded cores.

## How it showed

`TestFollowPrintsAndSavesASiblingOnce` got "the node is not ready: it is fetching blocks that it missed" in 1 run of 3. The test of a validator behind sentries had a vote refused, once.

## Cause

After a partition the tests waited until the reader had the other side's block, and then published through the standby. A node that lacks a block which is seconds old is rightly unready.
The second test likewise waited for one node's copy of a block, and then voted through another. That cause is inferred, not traced.

## Fix

`Fork.Heal` waits until the standby has the block too, and both are ready. The second test waits for every node.
Three more tests had the same gap, found by reading: the two in which nodes share a signer or a guard, and `TestAKeyFailsOverToAStandby`.

## Test

Those tests. They assert what they did.

## Cost

None.
