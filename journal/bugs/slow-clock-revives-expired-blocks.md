# A node with a slow wall clock brought expired blocks back

**Found by** a tester (a model), on real nodes.

## How it showed

A node was down for 150 minutes, and returned with a wall clock that went on from its stop. Readers on other nodes then got all its old blocks again, newest first, each with a `conflict`. The key had never forked.

## Cause

Only the wall clock measures a stop. So the node's last block looked fresh, lay below its new base and had no successor, just as a block does that a producer on an old disk has signed again. Such a late sibling spreads to every node.

## Fix

The store notes whether the node is ready and in touch with most of the peers that it remembers. If it was at its stop, those peers had its blocks. If most of them have since pruned the next block of a producer too, all of that producer's earlier blocks have expired. They then have a downtime of the whole retention, which lasts through restarts.

| option | verdict |
| --- | --- |
| Infer that whenever a base moves for expiry | A node that was cut off can hold a true late sibling, and would hide it (`TestSlowClock_IsNotInferredOfANodeThatWasCutOff`). |
| Lengthen the stop, for all producers | Not built. Peers that prune one busy producer early would age the blocks of the others. |
| Take no pruned number again, unless it is a replacement | Not built. It loses the confirmed blocks of a producer on an old disk. |
| Compare wall clocks with peers | Not built. It needs a new field, and a stored offset for clocks that are always wrong. |

## Test

`TestSlowClock_RevivesNoExpiredBlock` failed before. The tester's script passes.

## Cost, and what is left

Two optional fields in the record of a run, which `dfdd41a6` ignores. Whether the node is in touch is written with the store's clock, so within five minutes or at a clean stop. A write of its own kept a node unready for longer after its disk had hung.

The old blocks still look fresh until most remembered peers have answered, and for good if most of those have left, or the node was unready or cut off at its stop, or crashed in its first five minutes. The result is then marked repeats, as before.
