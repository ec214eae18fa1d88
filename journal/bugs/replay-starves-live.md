# A stream's replay used up the allowance for live blocks

**Found by** the tester of the clients (a model).

## How it showed

A stream resumed below its node's history. The node refused live blocks for 40 s, and blamed the producer.

## Cause

Blocks below the base were charged to the same allowance as live ones.

## Fix

They are not charged. The base bounds their number, and the producer's share of the disk still applies.

## Test

`TestBlocksBelowTheBaseLeaveTheAllowanceToLiveOnes`.

## Other options, and wrong guesses

A second allowance would only slow down a replay that the application asked for.

## Cost

None.
