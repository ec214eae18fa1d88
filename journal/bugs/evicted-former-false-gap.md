# A removed key's blocks were a gap though a peer served them

**Found by** the tester of the core (a model).

## How it showed

Most nodes had evicted a removed key. One that had been down got a gap for each block, while a peer that had kept them listed each.

## Cause

The tops of most peers made those numbers sought, but did not raise the end of the history. So the node refused the holder's headers, and counted that as the holder's "no".

## Fix

Those tops raise the end. And a peer that shows a block says "yes", whether or not this node takes it.

## Test

`TestBlocksThatMostPeersHaveEvictedAreFetchedFromOneThatKeptThem`.

## Other options, and wrong guesses

My first fix raised the end to whatever a stream sought. The next find showed that this takes in a header which a removed key has sent to its sentry, so it would have let the key extend its history there.

## Cost

None.
