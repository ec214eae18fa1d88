# The validators of one site outvoted a confirmed block

**Found by** the tester of the core (a model).

## How it showed

Four validators and their sentry were cut off, with block 2 pending. A standby outside had its block 2 confirmed. After the heal the primary was told `rival`, and still built on its own block.

## Cause

A sentry's poll gave its private peers full votes, though they gave no receipts. So a side that could not confirm could win. And a sentry names only the leader, so the validator took the rival to have no support, and its rule against building on a failed block did not act.

## Fix

Private peers only break a tie, and do not count towards the end of a poll.

## Test

`TestTheValidatorsOfASiteThatWasCutOffDoNotOutvoteAConfirmedBlock`.

## Other options, and wrong guesses

For the second cause I gave a failed block no support behind sentries, and [undid that](validator-drops-confirmed.md). So a validator still keeps its failed block if most public nodes saved it first. They are then enough to confirm it, and the number is one that two groups with no common replica could both confirm.

## Cost

None.
