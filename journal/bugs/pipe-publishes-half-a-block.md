# A crashed builder published half a streamed block

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

`builder | larkcast publish --stream -` exited 0 after the builder was killed, and peers delivered the half.

## Cause

A pipe ends alike after a crash and after a short block.

## Fix

`--stream` takes only `--exec` or a regular file. A plain `publish -` still publishes what its pipe gave.

## Test

`TestAPipeIsNotStreamed`, which failed before. The older test of a streamed pipe now feeds the same bytes through `--exec cat`, with the same checks.

## Cost

Scripts that pipe into `--stream` must use `--exec`.
