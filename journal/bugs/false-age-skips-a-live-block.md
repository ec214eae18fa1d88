# An only holder's false age makes joiners skip a live block

**Found by** an independent tester (a model), by reading.

## How it showed

A block's only holder tells the others that it is almost an hour old. A node that joins a moment later begins above it.

## Cause

A header has no time, so an age is its holders' word. It is checked with a second holder, and here there is none.

## Fix

**Open.** None was built. A signed time needs a new header that released nodes would not take, and would make retention depend on the producer's clock.

## Test

`TestAnOnlyHoldersFalseAgeMakesNoJoinerSkipALiveBlock`, which is expected to fail.

## Cost

None yet.
