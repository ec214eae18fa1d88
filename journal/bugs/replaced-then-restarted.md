# After a replacement and a restart no block was confirmed again

**Found by** the tester of the Go API (a model).

## How it showed

Judges rejected block 2, block 3 named it, and 2 was replaced. After a restart of the producer every publish stayed pending.

## Cause

Peers lack the version that block 3 names, and vouch only if the Confirm says that any version will do below 3. That number was kept in memory.

## Fix

The replaced numbers are read from the store at the start, and noted for every saved header, so a standby has them too. Each Confirm names the highest below its own block that the history [bypasses](confirmed-without-replacement.md), or else the producer's base, below which it cannot know.

## Test

`TestBlocksAreConfirmedAfterAReplacementAndARestart`, and `TestASecondReplacementDoesNotHideTheFirst`.

## Other options, and wrong guesses

The proposal was to keep the highest replaced number alone, as the old code did. The second test shows why that fails with no restart: a replacement of 4 hid that of 2 from blocks 3 and 4.

## Cost

One walk over each own key's headers at the start.
