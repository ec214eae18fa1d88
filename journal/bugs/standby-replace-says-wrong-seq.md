# A standby could not replace a block that the others refused

**Found by** the tester of signers and judges (a model).

## How it showed

If the standby held the block, `replace` got `wrong_seq` until a restart. If it had rejected the block too, one relay without a judge was enough to leave it `block_withheld`.

## Cause

A running standby never asks for receipts, so it heard no objection. And its own rejection counted only if nobody but the signer had the block.

## Fix

Before it answers such a `replace`, it asks for the last block's receipts. Its own rejection counts while the holders are too few to confirm the block.

## Test

`TestAStandbyReplacesABlockThatIsRejected`.

## Cost

Such a `replace` waits for up to 1.6 s.
