# A key that was evicted and listed again got false gaps, or could not publish

**Found by** the tester of the clients (a model).

## How it showed

A node gave a gap for blocks that all its peers served. If all nodes had evicted them and the producer had lost its disk, the key got `lost_block` for block 1, and reads said 503.

## Cause

A finding from the time without the key was never forgotten. And once the key returns, evicted blocks that nobody has are a hole that nothing closes.

## Fix

A finding answers no later stream (`gap-outlasts-holder.md`), and a stream gets a gap for evicted blocks that nobody has. **The second part is open:** the key still gets `lost_block`.

## Test

`TestANewStreamAsksAgain`. `TestAKeyThatIsListedAgainAfterAllEvictedItPublishes` is expected to fail.

## Other options, and wrong guesses

For a while each node moved its base over the evicted blocks that no peer had. The key then published, but the fix caused a wrong answer and was undone. In seed 700107 later blocks were confirmed though nobody held two predecessors inside the window, and a producer that was only down lost its history at the others. The seed had begun to pass again by a shift in timing. `TestAnEvictionIsNotTakenForExpiryWhileTheProducerIsDown` shows the cause. A safe fix would wait until the blocks had expired, which needs their ages to be stored.

## Cost

None.
