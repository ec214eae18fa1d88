# After a change of keys a returning node lacked the old key's last blocks

**Found by** an independent tester (a model), on real processes. No release had it.

## How it showed

The only producer held 55 MiB of 100. A node was down while three more blocks were confirmed and the key was changed. It came back ready, and saved none of them.

## Cause

A closed key's part was worked out from the new lists, and was half of what it had had. Retired entries without blocks made it smaller still.
And every block that was saved after the node learned of the removal counted as late. When three producers changed at once, a simulated node fetched 38 of the 75 blocks that it had missed.

## Fix

A key [keeps its part](../disk-shares.md#changes-of-members), and only keys with blocks count. A block is not late if it is older than the node's news of the removal, and most peers held its number when the node first asked.
Neither test is enough alone. An accomplice can lie about an age, and most peers soon hold what a witness has brought.

## Test

`TestTheOnlyProducersHistoryStillFitsAfterACrashAndItsRemoval`, `TestRetiredKeysWithoutBlocksTakeNoPart`, `TestAReturningNodeCatchesUpAfterAllProducersHaveChanged`.

## Cost

A returning node counts the late blocks that most peers took meanwhile against the key's part, and not against the pool. A joiner still gives a closed key half of its room at most.
