# Pending predecessors below a checkpoint

A publish may succeed only once enough other nodes have saved the block and its retained predecessors. When the [mixed schedules](mixed-schedules.md) began to count
the copies of predecessors, seeds 133 and 208 broke that. All figures are simulated.

A checkpoint can name a block that is still pending. Replicas that began there vouched from their base on, and the producer counted every receipt, whatever its base.
So the next block was confirmed while its parent was on one disk. By its source, `92772d5` does the same. The test was not run there.

| option | result |
| --- | --- |
| The producer ignores a receipt whose base is above a pending block | Not built. Nobody would fetch that block, so the key could wait for an hour. A receipt does not tell expiry from a checkpoint either. |
| A replica fetches all that it has skipped before any receipt | Not built. Every node is asked, so a checkpoint would spare nothing. |
| Confirm names the first unconfirmed number, and a replica that has skipped it fetches from there | Chosen. It uses the search for skipped blocks, and adds no byte while only one block is pending. |

The number comes from the last known confirmation as well as the pending list, since a restarted producer lists only its last block. A node that knows of
no confirmation, such as a standby, names its whole window. Replicas at a checkpoint then fetch more than they need, and its first publish may wait for that.

`TestReplicasAtACheckpointFetchPendingPredecessors` runs with and without a sentry, and with and without a restart. All four failed before. Now each is confirmed within 10 s, with every copy.

The first try took the store's window, which leaves out downtime. Replicas then fetched blocks that had expired elsewhere, which `TestAReplicaThatSkippedABlockDoesNotConfirmIt` noticed.
With that try, a reader in seed 373 missed an unconfirmed sibling of an expired number. That was not traced, and the seed passes now.

## What it leaves out

- Older replicas ignore the field, and older relays drop it.
- A pending block that is past the window, or below the producer's own base, does not count as retained.
- A receipt's base is unchanged. So the publish of a block below it can still end as expired, though the block now has its copies.
