# One lying contact made a node give up blocks that four others held

**Found by** a review of the code (a model).

## How it showed

Strangers made the honest peers drop their answers to a waking node's Lists, and one contact said that history began later. After 30 s the node was ready, and answered 410 for blocks that 4 of its 5 contacts served.

## Cause

A claim expired after 12 Lists that timed out, and its peer then had no vote on the base. One voice was enough.

## Fix

`votesOnBase` counts each contact that claims the block, expired or not, while it is heard. Those who say that it is gone must outnumber them.

## Test

`TestOneContactDoesNotMoveTheBaseAgainstFourHolders`.

## Other options, and wrong guesses

The report also named how strangers spend the budget for answers, through relayed Confirms. This fix leaves that alone: it can delay the node, and no longer moves its base.

## Cost

If half of the contacts claim a block and never answer a List, the node waits for them.
