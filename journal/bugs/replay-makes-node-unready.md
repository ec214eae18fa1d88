# A stream of expired blocks made its node unready

**Found by** random schedules in which retention runs out (seed 279).

## How it showed

An application asked for a producer's blocks from the first, which one archive still had. For a few seconds the node said that it was behind, and would have refused publishes and votes.

## Cause

Every peer keeps the last header for good, and a head with that header counted as an offer of its body, though the peer had pruned it. So most peers seemed to have long held a block that the node awaited.

## Fix

A head offers its top only from its base on. And blocks below the node's own base never make it behind.

## Test

`TestAStreamOfExpiredBlocksDoesNotMakeItsNodeUnready`. `TestRetentionThroughRandomFaults` is the new random test; 639 of its first 640 seeds passed.

## Other options, and wrong guesses

The directed test passed on the old code twice, with a listed producer. It fails there once the key is removed, as in the seed. I did not trace why that is needed.

## Cost

None.
