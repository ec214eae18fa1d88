# A new node blamed an honest producer when a minority gave its backlog too low an age

**Found by** a tester (a model), as the rest of [over-rate](over-rate.md).

## How it showed

A node with an empty disk met the only holder of 120 blocks, which called them all new. It fetched them at the limit of one a second, and named the producer as over its rate.

## Cause

With no block of its own to go by, the node took the time that it had missed from peers' ages alone.

## Fix

The node notes how far a history goes when it first meets it. Blocks up to there get as much missed time as they need, within the two hours or what its own store allows. Later blocks get none of it.

## Test

`TestANewNodeTakesABacklogThatAMinorityHoldsWhateverAgeItGives`, and `TestTheRoomForAHistoryThatANewNodeFindsIsNotForLaterBlocks`.

## Other options, and wrong guesses

We had held this to be beyond a fix, since the holder looks just like a greedy key's accomplice. It does, but the two need no different answers: the accomplice could already get the same room by calling the blocks old.
Giving every new node the whole two hours lets a key exceed its rate with live blocks, and broke the limit's test. Taking the room from a signed time needs a new header, which has no time today.

## Cost

A new node takes the excess that a greedy key has piled up, even if the ages are true, and its start waits for that. The key's share of the disk still bounds it.
A sole holder that shows the first block, calls it new and only then shows the rest gives the node the very datagrams of a greedy key. Those blocks come at the rate limit until any peer gives a true age.

## An attempt to break what is left

A reviewer (a model) found no way: a greedy key could backdate a signed time too. The note says only that blocks come too fast, which is true, but the manual blamed their producer, and no longer does.
Nothing tested that the waiting blocks all arrive. `TestTheRoomForAHistoryThatANewNodeFindsIsNotForLaterBlocks` now does.

`TestABacklogThatItsOnlyHolderShowsPieceByPieceAsNewComesAtOnce` shows what is left, and is expected to fail.
