# A publish was confirmed above predecessors that had no copy

**Found by** a tester (a model), with the case `confirmed-above-lost-predecessors`.

## How it showed

A standby and its replicas began at a checkpoint above 30 pending blocks, whose holder then lost its disk. Block 31 got 200.

## Cause

Replicas and producer took a search in vain for an excuse.

## Fix

A replica names such a block in its receipt, which then does not count. Enough of those give `lost_block`, as does the producer's own search in vain. Only a replacement, expiry, or the operator's word excuses the block. The search goes on, so a holder that returns ends the error.

## Test

`TestNoBlockIsConfirmedAboveLostOnesThatAllHaveSkipped` and `TestNoBlockIsConfirmedAboveALostVersion`.

## Changed tests

Four pinned the old excuse: `TestAPredecessorBelowTheProducersBaseThatIsLostStopsNoKey`, `TestACheckpointOnEveryReplicaAndTheProducerExcusesNoPredecessor`, `TestAMissingVersionExcusesNoPredecessorBelowIt` and `TestABlockBetweenTwoLostOnesIsConfirmed`. Each now first demands the error and no confirmation, applies the remedy, and then demands what it did before.

## Other options, and what is left

Withholding the receipt would leave the publish pending with no cause named. Having the producer fetch all below its checkpoint would undo the checkpoint for every standby. Neither was built. Below a checkpoint the fix needs the producer and the replicas upgraded.

## Cost

One optional field in Receipt, sent only after such a search. After a real loss the key stops until the block is replaced, or below a checkpoint until `force-ready` or the end of the window.
