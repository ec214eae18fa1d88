# A removed key's first block was lost to nodes that restarted

**Found by** the tester of the core (a model).

## How it showed

A new validator's first block was confirmed behind a partition. The key was removed, the other side restarted, and after the heal those nodes excluded the block.

## Cause

The removal was stored with a producer's history, and a key of which nothing was seen has none. A start assumed a recent removal only for keys with blocks.

## Fix

The `members` file also says when each producer of the last two hours was removed, so that commits with the change itself. A start hands those keys to the chain.

## Test

`TestARemovedKeysFirstBlockIsTakenAfterARestart`.

## Other options, and wrong guesses

A record in the store for each removed key would make a log for each of up to 200,000 keys, and would reach the disk a tick after the change. The first version of the test passed without the fix: muted nodes had still heard of the block.

## Cost

Up to 80 bytes in `members` for each lately removed key. Earlier releases refuse a `members` file that has the new field.
