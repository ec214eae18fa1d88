# A sentry that had just restarted said no for its validator

**Found by** the tester of the core (a model).

## How it showed

Only a validator behind a sentry held some old blocks. The sentry was restarted, and a reader elsewhere got a gap for them after 2 to 4 s.

## Cause

The sentry asked only the private peers that had a session, and its validator had yet to call.

## Fix

While a private peer has no session, the sentry is `unsure` for 10 s from its own start, or from that peer's last word. Its own searches, and its verdict that a block is lost, wait as long.

## Test

`TestASentryThatHasRestartedGivesItsValidatorTheTimeToCall`.

## Cost

With a validator down, a gap comes no sooner than 10 s after a sentry's start.
