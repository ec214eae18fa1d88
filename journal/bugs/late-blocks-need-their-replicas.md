# Late blocks spread only while enough holders with the same room were in reach

**Found by** a developer, and by an independent tester on real processes. Both are models.

A partition confirmed 80 blocks after their key's removal, and all holders but one died. The others took 12. In the tester's case no holder died, but one was a standby or had a larger disk.

Beyond the pool, a node wanted `confirmations` holders among its peers of that moment. It left out all that could sign, and all with more room.

**Fix.** A former key's head tells what its sender saved while it listed the key, and through which number the blocks may have been confirmed. All that a node saved while it was cut off counts as such, and the store keeps that time. Nodes remember the replicas that they have heard, leave out only one signer, and pass the result on.

**Tests.** `TestWhatAPartitionConfirmedAfterARemovalSpreadsFromOneSurvivor`, the same with `ThatRestarts`, and `TestLateBlocksSpreadThoughAReplicaIsAStandbyOrHasMoreRoom`. On real processes, five nodes took all 61 blocks of one survivor, and 13 without the fix.

Joiners left a standby out in the same way when they counted the holders of a sibling: `TestJoinersGetARetiredKeysSiblingThoughAReplicaIsAStandby`.

**Cost.** Two numbers in each head of an answer that has a former key, and two small writes for each partition. Unconfirmed blocks from a partition can take the key's earlier part, and so can one accomplice that claims a partition.

**Open.** [Late blocks that larger pools have confirmed](../changes-of-producers.md#what-is-still-open).
