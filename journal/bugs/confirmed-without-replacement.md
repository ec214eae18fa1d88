# A block was confirmed while nobody else had the replacement that it named

**Found by** the tester of the core (a model).

## How it showed

A pending block that peers had saved was replaced, and the next block named the replacement. That block got 200, the producer died, and the replacement was gone.

## Cause

Every Confirm above a replaced number told peers that any version would do there. The release did that within one run, and the fix of [replaced-then-restarted](replaced-then-restarted.md) made it last.

## Fix

A Confirm says so only where the next block names the version that was replaced.

## Test

`TestABlockThatNamesAReplacementIsNotConfirmedWithoutIt`.

## Other options, and wrong guesses

Walking each block's ancestry down to the replacement would cost up to a whole retention for every Confirm. The successor of each replaced number says the same.

## Cost

None.
