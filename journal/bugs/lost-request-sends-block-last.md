# After one lost request, an old block waited for most of the backlog

**Found by** the fixer of the pull (a model), in a trace of schedule 61000357f.

## How it showed

A block lacked three shreds for seconds, while its holder sent later ones. With one holder and 60 blocks, up to 24 later blocks came first at 1% loss, and 36 to 54 at 3 to 17%. A stream waits all that time.

## Cause

A request that goes unanswered is a strike for that block, and a peer is asked first for blocks with no strike. Only an answer for the same block clears one.

## Fix

A peer that claims the earliest block is asked for it again once it has sent anything since, as after a refusal. At most two later blocks came first.

## Test

`TestABlockThatLostARequestDoesNotWaitForTheWholeBacklog`.

## Other options, and wrong guesses

Forgiving only blocks that are nearly whole left 24 to 52. The fix changes the order and not the rate, so 61000357f was still 1.4 s late with a trial form of it.

## Cost

A holder that withholds the earliest block and sends the others costs a timeout before each of those. The same 2 of 350 fresh schedules at full size fail with the fix and without.
