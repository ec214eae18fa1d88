# A validator signed number 1 again, because its sentry did not list its key

**Found by** the tester of the core (a model).

## How it showed

A validator and its sentry lost their disks, and with them their lists. The validator got its lists a second sooner, published, and forked five confirmed blocks.

## Cause

A node has no head for a key that it does not list. The sentry skipped that key of the errand, and its silence was taken for "no blocks".

## Fix

The sentry says that it is blind, and its answer then settles no number and no loss. The validator gets ready and votes, but its keys wait for a sentry that lists them all. A key that is listed later sends an errand too, so the sentry asks its recorders.

## Test

`TestAKeyDoesNotSignOnTheWordOfASentryThatDoesNotListIt`.

## Other options, and wrong guesses

Having the sentry withhold "ready" would stop the validator's votes too, and would keep a node of the last release unready for good, since that names its node key whether or not it is listed.

## Cost

A spare flag bit. One key that the sentry lacks holds up the validator's other keys after a start.
