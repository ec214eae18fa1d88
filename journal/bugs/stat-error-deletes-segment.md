# One failed stat at a start deleted a consumer's blocks below the base

**Found by** a tester (a model) who tried to break the fix of [read-error-at-start](read-error-at-start.md).

## How it showed

A node held ten blocks below its base for a consumer. One `lstat` of their segment failed at a start, the first pruning deleted the intact file, and the consumer got a gap.

## Cause

With a sealed table, an unknown size counted as a file that lacks its blocks. Absent blocks below the base were taken as pruned, and were not set aside. A segment that was moved away during a start went the same way.

## Fix

A segment of unknown size is unread, whatever its table says. An absent block below the base is set aside too, and only pruning releases it.

## Test

`TestAConsumersBlocksBelowTheBaseOutlastAStartWithoutTheirSegment`.

## Other options, and wrong guesses

The first fix's tests had no block below the base.

## Cost

None.
