# A node never found its base if peers had a hole there, and a key's expired blocks were called lost

**Found by** random schedules of one key through harsh faults (15 of the first 300 seeds).

## How it showed

After an idle spell in which all blocks had expired, a key's next block was rejected or lost, and a later one was saved. A node that then lost its disk stayed at base 1. If it held the key, it got `lost_block` for block 1, or never had a block confirmed.

## Cause

A base moves only on the header of the block there or of the one before. Peers had pruned the one and never had the other, and their highest header was a later one.

## Fix

From a peer with a hole at the base, a later header is proof enough. A checkpoint at that place had the same trouble: the node waited for such peers to show a header that they did not have.

## Test

`TestABaseMovesThoughPeersHaveAHoleThere`, and `TestAKeyThroughHarshFaults`.

## Other options, and wrong guesses

Taking any later header from any peer is simpler, but a joiner lists the newest blocks meanwhile, so most bases would lose their hash.

## Cost

Such a base has no hash, which led to [a false conflict](hashless-base-false-conflict.md).
