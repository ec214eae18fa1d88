# Blocks that only a validator behind a sentry kept were a gap

**Found by** the fixer of gaps (a model), and again by random schedules in which retention runs out (seeds 68 and 90).

## How it showed

A validator's consumer kept old blocks. A stream on another node got a gap for them.

## Cause

A search asks contacts, and a validator is nobody's contact. Its sentry answered for itself alone.

## Fix

The sentry passes the List to its private peers, answers `unsure` meanwhile, and fetches the first block that one of them shows.

## Test

`TestBlocksThatOnlyAValidatorBehindASentryKeepsAreNoGap`. The first version left out keys that the sentry had never listed (seed 2344): `TestASentryThatNeverListedAKeyDoesNotDenyWhatItsValidatorKeeps`.

## Other options, and wrong guesses

A full search by the sentry, as for its validator, was not built: two sentries would each wait for the other's answer.

## Cost

A sentry's "no" comes with the second List, a second later.
