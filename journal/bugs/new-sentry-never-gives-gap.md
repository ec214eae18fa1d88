# Behind a new sentry, a stream never got its gap for a key that had left

**Found by** the tester of these fixes (a model).

## How it showed

A validator's sentry was replaced. A stream from an old position then waited for good at the expired blocks of a producer that had left the network.

## Cause

My fix of `blind-sentry-false-gap.md`: the sentry was `unsure` of any key that it had never listed, and asked nobody. I had thought that it would list the key in the end.

## Fix

It passes the List to its contacts, and says no once they have.

## Test

`TestASentryThatNeverListedAKeyFindsOutThatItsBlocksAreGone`.

## Cost

None.
