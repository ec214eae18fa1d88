# Confirmations of an earlier network counted for new blocks

**Found by** the tester of the operator's tools (a model).

## How it showed

A network was begun again by removing `store` and `peers`. New blocks that no other node had were then left out of the count of unconfirmed ones, got 200 on a repeat after an hour, and were pruned.

## Cause

`answers` kept the old history's highest confirmed number, and the node took every number up to it for confirmed.

## Fix

When a ready node finds a key's next number at or below one that it has down as confirmed, it forgets all that it knew of that key's answers, on disk before it signs.

## Test

`TestAnswersDoNotOutliveTheirHistory`.

## Other options, and wrong guesses

Binding the file to the network's name misses a network that is begun again under the same name. Dropping the file with the store would lose the request IDs that make a retry safe after a lost store.

## Cost

None.
