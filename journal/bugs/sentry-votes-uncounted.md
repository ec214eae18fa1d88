# A sentry that was cut off swallowed its validator's votes

**Found by** a tester (a model).

## How it showed

A validator's only sentry lost its uplink for 20 s. 236 votes were accepted and 81 arrived. No node counted a drop, and the validator had no note.

## Cause

A validator can ask nobody but its sentries, so the only sentry's ack or echo was its proof. The sentry acked whether or not it could reach anybody.

## Fix

A sentry that no contact answers, and that is not ready, ignores its private peers' vote messages, so the validator sees a dead link: it counts, notes and refuses. The sentry counts the votes that it took before it noticed (`upstream.go`).

## Test

`TestVotesThatEndAtASentryWhichIsCutOffAreCountedAndMoreAreRefused`. The tester's script passes.

## Other options, and wrong guesses

With two sentries, one of them cut off, real nodes lacked one or two of 24,580 votes before the fix. `TestAValidatorWithAnotherSentryLosesNothing` did not show that, and passes either way.

## Cost

Validators behind one cut-off sentry no longer get each other's votes. The sentry's count is too high by the votes since its last poll, and by those that another sentry spread.
