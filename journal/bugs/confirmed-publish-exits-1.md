# A publish that could not print hid its confirmed block

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

With its output on a full disk, `larkcast publish` exited 1 and named only the write. A script that repeated it would publish twice.

## Cause

The error of the write was returned bare.

## Fix

The error says that the block is confirmed, with its hash and the `--seq` for a repeat.

## Test

`TestAPublishThatCannotPrintNamesItsConfirmedBlock`, which failed before.

## Cost

None.
