# A sentry served its own validator at a trickle

**Found by** the tester of the operator's tools (a model).

## How it showed

A producer that had lost its store got 4 or 5 of 40 blocks from its restarted sentry, and then 50 KB a second on loopback.

## Cause

The budget assumes that an asker has many servers, and gives each asker half of what is left. A validator has only its sentries, and while it waits no new block earns more.

## Fix

Private peers are outside the budget. The operator names them, and they are authenticated. Their use still sets their turn in the uplink, and they no longer raise what a block earns for others.

## Test

`TestASentryServesItsValidatorAtTheRateOfItsLink` had 7 of 60 blocks without the fix.

## Other options, and wrong guesses

Keeping the balance across restarts is not enough: without a restart, the finder saw the trickle begin after 34 of 40 blocks.

## Cost

A private peer can fill its sentry's uplink with catch-up, which goes behind live blocks.
