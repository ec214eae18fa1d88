# A failed block displaced a confirmed replacement

**Found by** the tester of the fixes to failovers (a model).

## How it showed

A primary replaced block 2 and died. A standby that was cut off signed another block 2, which failed, and then had the replacement confirmed. The primary came back, and built on the failed block.

## Cause

[A fix](stale-replacement-beats-confirmed.md) had a primary yield to any later original, unless it knew its replacement to be confirmed. I took "not heard" for "not so".

## Fix

The primary polls its peers, and yields only if most saved the original before the replacement.

## Test

`TestAPrimaryKeepsAReplacementThatItsPeersSavedBeforeALaterBlock`.

## Cost

One poll before the next block. The repeat of the replacement on the primary gets `rival` until a later block is made, like [others on another node](confirmed-then-rival.md).
