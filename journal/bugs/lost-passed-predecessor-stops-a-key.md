# A passed predecessor whose body was lost everywhere stopped its key for good

**Found by** seed 770258 of `DeliveryThroughRandomFaults`, among 300 fresh ones. It was never released.

## How it showed

A standby signed a rejected block and its successor. The other nodes passed the first and saved the second, and the standby then started on an old disk. Its next block was still pending after 110 s, and the status named no lost block.

## Cause

The lost block's number had another version, so it left no hole. A producer seeks such a predecessor only after the receipts. But the replicas held its header, and gave no receipt without its body.

## Fix

A replica that has sought such a body in vain for 10 s, and whose asker does not name the block, gives the receipt that it would give without the header. That begins above the block and names it as lost.
The producer then searches as usual, and reports `lost_block`.

## Test

`APassedPredecessorThatIsLostEverywhereIsCalledLost` fails without the fix.
In seed 163 such a block, which no node had, then lay before the producer's checkpoint. The node advised `force-ready`, which the schedule's operator never used. It now does, after a minute of checks that the loss is true.

## Cost

Such a loss is reported at least 10 s later than that of an accepted block.
