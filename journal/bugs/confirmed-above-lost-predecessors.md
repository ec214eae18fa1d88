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

The checker's `false_loss` took any version of a number for the one that was called lost. In schedule 1010830 a pending block's predecessor is gone from every disk, beside another version that is held. The checker now accepts that one case, and only if the named version really is out of reach.

## Other options, and what is left

Withholding the receipt would leave the publish pending with no cause named. Having the producer fetch all below its checkpoint would undo the checkpoint for every standby. Neither was built. Below a checkpoint the fix needs the producer and the replicas upgraded.

The first version had three faults:

- It called a block lost whose bytes were held under its number, with another lineage (schedule 77200082). Such bytes now count as the block. What the lost header descended from cannot be named, and is not waited for.
- It took silence for denial. Half of the peers must now answer (`TestSilenceMakesNoPredecessorLost`).
- It put one more byte in every receipt. That moved schedule 17790fb, in which a node that lacked four blocks over 15 s old was then unready for 0.3 s, before the checker counts them as held by most peers. The byte is gone, and that difference between `longMissed` and the checker is not.

## Cost

One optional field in Receipt, sent only after such a search. After a real loss the key stops until the block is replaced, or below a checkpoint until `force-ready` or the end of the window.
