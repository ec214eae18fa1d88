# A busy archive aborted every caller

**Found by** an independent tester (a model).

## How it showed

Eight callers shared 20 Mbit/s for a block of 16 MiB each, and all got `aborted` at 60 s.

## Cause

The handler's minute included the answer's transfer, and streams share the link equally.

## Fix

The minute stands still while the node waits for the caller. Each 8 KiB of the answer has a minute of its own.

## Test

`TestOnlyAStallOrASlowProgramEndsARequest`.

## Cost

As [for requests](slow-request-is-aborted.md).
