# A sentry with no contact never voted again after its validator was down

**Found by** a tester (a model), in the fix of `cut-voter-uncounted`.

## How it showed

A voting sentry's only peer was its validator. After that had been down for 12 s, the sentry refused every cast for good.

## Cause

Only an answer ends the refusals. The sentry sent no votes and polled only contacts, so none came.

## Fix

A node with no contact polls its private peers.

## Test

`TestASentryWithNoContactVotesAgainOnceItsValidatorIsBack`.

## Cost

None.
