# Replaced blocks that all judges defer kept a restart unready

**Found by** an independent tester (a model), with the case `replaced-deferred-blocks-keep-a-restart-unready`.

## How it showed

Two of four validators had each replaced a deferred block. A third, which had missed nothing, never became ready after a restart.

## Cause

`Want.Owed` meant that peers serve a block, and its callers took it to mean that the block will come.

## Fix

A want now knows that the judge has deferred it and that its replacement is held. `Want.Awaited` is false then, `Owed` builds on that, and all of readiness uses those two.
The block is still judged again, and fetched if it is accepted. To list a deferred block again is no longer service, which had made Lists follow each other without a pause.

## Test

`TestReplacedBlocksThatAllDeferHoldUpNoStart`.

## Cost

Headers do not order two replacements of one number. A node that holds one does not wait for another that its judge defers, even if that is the later.
