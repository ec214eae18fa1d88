# A shell's banner became part of a block

**Found by** the tester of that fix, a model, on real processes.

## How it showed

Over ssh, or with a socket for input, `--exec` confirmed the output of `.bashrc` before the builder's.

## Cause

The [fix for pipelines](exec-pipeline-publishes-half-a-block.md) moved from `sh` to bash, which then reads its startup files. It was never released.

## Fix

bash runs with `--posix --norc`, and so reads none.

## Test

`TestTheShellsStartupFilesAddNothingToABlock`, which failed before. The tester's case passes.

## Cost

None.
