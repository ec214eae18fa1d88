# A builder in a pipeline published half a block

**Found by** a tester, a model, on real processes.

## How it showed

With `--exec 'builder | gzip'`, the builder died and its half was confirmed.

## Cause

A shell gives a pipeline the status of its last command.

## Fix

The line runs under `bash -o pipefail`. Debian 12's `sh` lacks that option.

## Test

`TestABuilderThatFailsBeforeAFilterPublishesNothing`, which failed before. The tester's case passes.

## Cost

`--exec` needs bash. A pipeline whose first part is meant to die, as in `yes | head`, must begin with `set +o pipefail;`.
