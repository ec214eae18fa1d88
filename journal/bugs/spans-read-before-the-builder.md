# Spans were read before their builder had run

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

With `--exec BUILDER --spans FILE`, each block got the spans of the one before. A file with a byte order mark was refused, too.

## Cause

The command read the file first.

## Fix

It reads the file after the block, and skips the mark.

## Test

`TestABuilderCanWriteItsSpansAsWindowsDoes`, which failed in both ways before.

## Cost

A bad file is reported only after the builder has run.
