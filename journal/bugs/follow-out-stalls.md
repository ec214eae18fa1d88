# One missing block stopped `follow --out` for all producers

**Found by** the tester of the clients (a model).

## How it showed

With one damaged block and no holder in reach, `follow --out` printed none of another producer's 5 confirmed blocks in 25 s, and said nothing.

## Cause

The HTTP stream announces blocks unread, so the damage is found by the fetch. The command retried that fetch for ever, and lines are printed in order.

## Fix

When the node cannot give an announced body, the command drops its queued lines and opens the stream again from the last printed one. The node then knows of the damage, and holds back that producer alone. Where events carry no cursor, the command keeps the last position of each producer for this. A body that has been pruned meanwhile now gives the stream's `gap`, with its checkpoint, in place of a bare `expired`.

## Test

`TestFollowSavesOtherProducersBlocksWhileOneIsMissing`, with cursors, positions and a consumer.

## Other options, and wrong guesses

Holding the one producer's lines back in the command would need a queue with no bound, and the cursors of the other lines would already be past the missing block.

## Cost

Up to eight bodies are saved twice, and a conflict may be printed again.
