# A node stayed ready for up to 12 s without a block that a bare majority held

**Found by** the fixer of readiness (a model).

## How it showed

When new networks began to start 5 s later, `TestANodeIsBehindInTimeWhenABareMajorityHoldsABlock` failed. Over 20 phases of the tick, the slowest of 25 nodes took up to 12.2 s, where 10 s is promised.

## Cause

The census began only when over a third of a small sample were ahead, and samples were a second apart. One unlucky sample cost the time that the census needs.

## Fix

A new suspicion begins with a census, twice a second for 1.5 s. The worst of the same 40 runs, with listed and unlisted producers, is now 9.6 s.

## Test

That test, and its twin for an unlisted producer.

## Other options, and wrong guesses

Sampling twice as often without the census still took 11.3 s.

## Cost

Up to 192 more Digests each time that a node begins to suspect that it is behind.
