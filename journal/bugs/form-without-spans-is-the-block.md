# A form without spans=true became the block

**Found by** a tester, a model, on real processes.

## How it showed

Its boundaries and headers were signed and confirmed. By reading, `DELETE /v1/members` likewise ignored a list and reset all members.

## Cause

The API looked at neither.

## Fix

Both are refused, and a form for a vote or a post too.

## Test

`TestABodyThatWouldBeMisunderstoodIsRefused`, which failed before. The tester's case passes.

## Cost

None.
