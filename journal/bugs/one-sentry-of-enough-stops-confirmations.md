# One full sentry stopped all confirmations of a validator that had just enough sentries

**Found by** the tester of the core (a model).

## How it showed

With three sentries and three confirmations, one sentry at its disk limit left every block pending, though five other nodes held it.

## Cause

The validator asked its sentries to relay only if too few of them answered. The full one answered everything but Confirms.

## Fix

Behind sentries, every repeated Confirm sets `relay`.

## Test

`TestOneSentryThatGivesNoReceiptsHoldsUpNoConfirmation`.

## Other options, and wrong guesses

A producer behind NAT has the same wait if its contacts are full (seed 77102800). It is left alone, since its contacts are not trusted, and one of them could then invent all receipts but one.

## Cost

Each such block is confirmed 0.4 s later than with healthy sentries.
