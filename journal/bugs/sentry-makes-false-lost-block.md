# Behind a sentry, a block was called lost that the network held

**Found by** the tester of the core (a model).

## How it showed

A validator and its sentry both lacked a block that other nodes held, and the validator said `lost_block`.

## Cause

Behind sentries the only quorum is one ready sentry, and it answered for its own disk alone.

## Fix

A validator that asks about a hole sends an errand, as at its start. The sentry asks all its contacts and the key's recorders, and calls itself ready for that errand only when a quorum has answered and none claims a block of the key that it lacks.

## Test

`TestABlockIsNotLostWhileAPeerOfTheSentryClaimsIt`.

## Other options, and wrong guesses

The errand of a start ends after 5 s whatever the sentry has heard, so that a liar cannot hold a start. That would not do here, so a flag tells the two apart.

## Cost

Behind sentries a real loss is named 1 to 4 s later. A sentry of an older release answers as it does for a start.
