# With full lists, a removed producer was forgotten at once

**Found by** the tester of the clients (a model).

## How it showed

A list of 200,000 producers was replaced while one node was cut off for a few seconds. Five blocks that a leaving producer had confirmed meanwhile never reached that node, which stayed ready. With 199,000 keys they did.

## Cause

Beyond 200,000 former producers, `SetMembers` forgot every one that had no block on this node, also those that the same call removed. Those are just the ones that it may have to catch up on.

## Fix

`removals.go` forgets only the excess, those removed longest ago first, and none within two hours of its removal. The times are in memory, and a restart makes every removal new, which errs towards keeping. Memory stays bounded by a hard limit of 600,000.

## Test

`TestAFullListOfFormerProducersForgetsOnlyThoseRemovedLongAgo`.

## Other options, and wrong guesses

Sparing only the keys of the present call fails at the next call, a second later.

## Cost

Up to three times as many former keys, and about 60 bytes for the time of each.
