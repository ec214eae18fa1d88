# A key that was evicted and listed again got false gaps, or could not publish

**Found by** the tester of the clients (a model).

## How it showed

A node gave a gap for blocks that all its peers served. If all nodes had evicted them and the producer had lost its disk, the key got `lost_block` for block 1, and reads said 503.

## Cause

A finding from the time without the key was never forgotten. And once the key returns, evicted blocks that nobody has are a hole that nothing closes.

## Fix

A finding answers no later stream (`gap-outlasts-holder.md`), and a stream gets a gap for evicted blocks that nobody has. A base moves over evicted blocks once the whole retention has passed since their eviction, since they would have expired by then whatever their age. Before that they are inside the window and lost everywhere, so `lost_block` is the promised answer.

## Test

`TestANewStreamAsksAgain`. `TestAKeyThatIsListedAgainAfterAllEvictedItPublishes` and `TestEvictedBlocksAreLostOnlyUntilTheyWouldHaveExpired`. The first used to demand a publish 20 s after the eviction, which is the wrong answer of seed 700107 below. A tester who did not write the change (a model) agreed, and asked for a later check of `lost_block` and for `TestAKeyGoesOnOnceItsEvictedBlocksAreReplaced`.

## Other options, and wrong guesses

For a while each node moved its base over the evicted blocks that no peer had. The key then published, but the fix caused a wrong answer and was undone. In seed 700107 later blocks were confirmed though nobody held two predecessors inside the window, and a producer that was only down lost its history at the others. The seed had begun to pass again by a shift in timing. `TestAnEvictionIsNotTakenForExpiryWhileTheProducerIsDown` shows the cause. I thought that a safe fix needed the blocks' ages to be stored. The time of the eviction bounds them, and the journal's record of it already has a clock.

## Cost

None.
