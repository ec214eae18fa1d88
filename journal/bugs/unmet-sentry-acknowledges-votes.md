# A sentry that its validator had never met counted as the outside

**Found by** an independent tester (a model), on real nodes.

## How it showed

A sentry was down at its validator's first start, and came back behind a cut. From 2 to 10 of 60 waited casts got 202, and never left the two sentries.

## Cause

A validator names its sentries by their keys, and so could not name that one.

## Fix

A VoteReceiptWant also says how many listed sentries are unmet. The sentry then needs that many more holders.

## Test

`TestASentryThatTheValidatorHasNeverMetGivesNoReceipt` failed without the fix.

## Other options

Refusing every receipt until all are met would let one mistyped address end them. Addresses cannot name a sentry, since its fellow may know it by another.

## Cost

One byte, which older sentries ignore. Each unmet sentry adds a round trip to a receipt, and needs one more node outside.
