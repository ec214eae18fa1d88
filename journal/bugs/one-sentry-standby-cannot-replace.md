# A standby behind one sentry could not replace a block that all reject

**Found by** the tester of the last fixes to numbers (a model).

## How it showed

It got `not_ready` for good, and later blocks stayed pending.

## Cause

My fix of [the sentry's objection](sentry-objection-outlives-confirmation.md) took only objections from beyond the sentry. A sentry relays no block that it rejects, so nobody there had one.

## Fix

A sentry's own objection counts once a contact has answered it since it last asked them for receipts.

## Test

`TestAStandbyReplacesABlockThatItsOnlySentryLetsNoFurther`.

## Cost

A sentry that is cut off together with a few contacts counts as in touch.
