# The disk reserve drained while another program kept the disk full

**Found by** the tester of the operator's tools (a model).

## How it showed

The 59th acknowledgement got 507, though acknowledging is the way to make room.

## Cause

Each time the reserve had been given up, it was taken back less 64 KiB, which the other program then took.

## Fix

All of it is taken back.

## Test

`TestAcknowledgingGoesOnWhileAnotherProgramTakesWhateverIsFree`.

## Cost

On a full disk the reserve is written anew whenever a journal needs another block, where that was every 64 KiB.
