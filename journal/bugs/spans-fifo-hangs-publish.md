# Spans in a pipe hung a publish

**Found by** a tester, a model, on real processes.

## How it showed

The builder and the command waited for each other.

## Cause

The [fix that reads spans after the block](spans-read-before-the-builder.md) did so for pipes too.

## Fix

What is no regular file is read beside the block.

## Test

`TestABuilderCanWriteItsSpansToAPipe`, which failed before. The tester's case passes.

## Cost

None.
