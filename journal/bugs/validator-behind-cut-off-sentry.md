# A validator stayed ready while its only sentry was cut off

**Found by** the tester of readiness (a model), as a lead.

## How it showed

A sentry lost the network and said so. Its validator still heard it, stayed ready for good, and answered that confirmed blocks were not here yet.

## Cause

Any datagram from a contact counted as being in touch, and a validator's contacts are its sentries.

## Fix

Behind sentries, only one that calls itself ready counts as heard. A node with no such answer asks all its sentries. While an errand runs, a sentry calls itself unready for that reason, and says so with a flag.

My first version took any datagram while an errand was open. The tester of these fixes (a model) showed that the errand of a newly listed key cannot end while the sentry is cut off, so the exception lasted as long as the fault. `TestAKeyQueryDoesNotHideThatASentryIsCutOff` shows that.

## Test

`TestAValidatorWhoseSentryIsCutOffIsNotReady`. `TestAValidatorStaysReadyWhileOneOfItsSentriesIs` guards the other side.

## Other options, and wrong guesses

A flag for "cut off" in Heads would save 10 s, but a sentry that is behind or cannot save is no better a witness. It was not built.

## Cost

A validator whose sentries are all unready for 10 s is unready too, and stops publishing and voting.
