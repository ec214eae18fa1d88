# A validator with one sentry stuck at a height

**Found by** the tester of the connector's fixes, a model, on real processes.

## How it showed

After several absences within one height it refused the commit, until a restart.

## Cause

CometBFT takes two unknown rounds of a height from each source, and the sentry was always the same one.

## Fix

Each answer is a source of its own.

## Test

`TestOnePeerCanTellOfEverMoreRounds`, which failed before. The tester's case passes.

## Cost

While a height is stalled, a liar can add two empty rounds each time that it is asked.
