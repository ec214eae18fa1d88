# `follow` ignored a signal while its pipe was full

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

With nobody reading its lines, it needed a second SIGTERM.

## Cause

The first only cancels a context, and the write of a line did not watch it.

## Fix

After a signal a line has two seconds. One that was not printed is not acknowledged.

## Test

`TestFollowEndsAtASignalThoughNobodyReadsItsLines` hung before.

## Cost

A reader that stalls for longer can be left with half a line, if that is over 4 KiB.
