# A block that was deferred until it had expired never gave a gap

**Found by** the tester of the clients (a model).

## How it showed

A judge deferred one block for 90 minutes, with a stream waiting there. The stream then got neither block nor gap, and no note said why. A starting node stayed unready, and blamed its peers with `no_quorum`.

## Cause

A deferred header was kept while any peer's top reached its number, which pruning never ends. While it was kept the block counted as being fetched.

## Fix

It is kept only while a peer's base reaches it too. The status names a deferred block below the base, and a start that waits for one says that it is catching up.

## Test

`TestABlockThatIsDeferredUntilItExpiresGivesAGap`.

## Cost

None.
