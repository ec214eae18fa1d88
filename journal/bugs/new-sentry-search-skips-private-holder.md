# A new sentry's search did not reach another sentry's validator

**Found by** the tester of the fixes for standbys (a model).

## How it showed

Behind a sentry that had never listed a deleted key, a stream got a gap for blocks that another validator still held.

## Cause

My fix of `new-sentry-never-gives-gap.md` passed the question on as a plain List, which another sentry answers for itself alone.

## Fix

It is passed to contacts as a search, and `unsure` counts as an offer.

## Test

`TestANewSentrysSearchReachesAnotherSentrysValidator`.

## Cost

None.
