# A node dropped its block for a rival that only its maker stood by

**Found by** the tester of the fixes to failovers (a model).

## How it showed

Three nodes had one key. The block of the first reached everybody, and was confirmed by a repeat on the second. The first then saw a rival from the third before its own receipts, and built on that.

## Cause

A block that had failed on a node lost to any rival with any support, even its maker's word alone. Behind sentries [a fix](validators-outvote-confirmed.md) had just made it lose to one with none. But a block that fails here can be confirmed through another node.

## Fix

That part of the fix is undone. And a failed block that enough peers choose to confirm it now yields only to a rival with the weight of one answer at first hand.

## Test

`TestAKeyBuildsOnABlockThatFailedHereAndWasConfirmedThroughAStandby`, and the tester's script for sentries.

## Cost

None.
