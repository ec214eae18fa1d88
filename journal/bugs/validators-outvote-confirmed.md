# The validators of one site outvoted a confirmed block

**Found by** the tester of the core (a model).

## How it showed

Four validators and their sentry were cut off, with block 2 pending. A standby outside had its block 2 confirmed. After the heal the primary was told `rival`, and still built on its own block.

## Cause

A sentry's poll gave its private peers full votes, though they gave no receipts. So a side that could not confirm could win. And a sentry names only the leader, so the validator took the rival to have no support, and its rule against building on a failed block did not act.

## Fix

Private peers only break a tie. They count towards the end of a poll, and are asked for receipts, only once most public nodes have been heard. Behind sentries a block that the node has seen fail has no support.

## Test

`TestTheValidatorsOfASiteThatWasCutOffDoNotOutvoteAConfirmedBlock`.

## Other options, and wrong guesses

My [fix just before](validators-are-no-replicas.md) asked validators for receipts whenever contacts were lacking. That turned this find into two confirmed blocks with one number, which the promise allows and nobody wants. The test shows that too.

## Cost

A network of two sentries that needs its validators' receipts confirms nothing while one sentry is down.
