# A key that was evicted and listed again got false gaps, or could not publish

**Found by** the tester of the clients (a model).

## How it showed

A node gave a gap for blocks that all its peers served. If all had evicted them, the key got `lost_block` for block 1, and reads said 503 for ever.

## Cause

A finding from the time without the key was never forgotten. And the base fell back below the evicted blocks, with nothing to raise it again.

## Fix

A finding answers no later stream (`gap-outlasts-holder.md`). A node seeks the blocks that it evicted once their key returns, and moves its base over those that nobody has.

## Test

`TestAKeyThatIsListedAgainAfterAllEvictedItPublishes`, `TestANewStreamAsksAgain`. `TestEvictedBlocksThatAPeerKeptReturnWithTheirKey` guards the other side.

## Cost

If the only holder is away for 10 s when the key returns, its blocks are later fetched only for a stream.
