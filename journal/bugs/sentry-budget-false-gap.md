# A sentry said no for a validator that it had hardly asked

**Found by** the tester of the core (a model).

## How it showed

With 100 producers, 8 validators and 10% loss behind the sentry, a reader got a gap after 32 to 36 s for blocks that a validator held.

## Cause

The sentry gave up on a private peer 30 s after a search began, however few Lists it had sent. Each was paid from the asker's own small budget, so many searches had sent only one.

## Fix

It counts the Lists that each peer has been sent, as the asker does. They draw on the shared budget too.

## Test

`TestASentryDoesNotAnswerForAValidatorThatItHasHardlyAsked`.

## Cost

None.
