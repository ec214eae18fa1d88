# A longer branch that failed displaces a confirmed block

**Found by** the tester of signers and judges (a model).

## How it showed

A primary saved blocks 2 and 3 while it was cut off, and died. The standby's block 2 was confirmed. The primary came back, and the standby's next block was 4, on top of the failed branch. Replays deliver that branch, and name the confirmed block in a conflict.

## Cause

A key goes on above its highest number, and block 3 names the failed version.

## Fix

None in the node. To stay on the confirmed branch it would have to sign 3 again by itself, which the first promise forbids, or stop until the application replaces 3, though that promise says that the key goes on. With a guard the application knows of both numbers, and the guide now says to replace each.

## Test

`TestALongerBranchThatFailedDoesNotDisplaceAConfirmedBlock` is expected to fail.

## How it ended

[A key no longer chooses](../every-version.md), and streams hand over both branches. The test asks for that, and passes.
