# A key that started at a checkpoint was stopped by another branch's lost block

**Found by** seed 570 of `DeliveryThroughRandomFaults`. The release before fails it too.

## How it showed

A standby signed blocks 6 and 7 while cut off, and lost its 6. The primary had its own 6 and 7 confirmed, and then started on an empty disk with its 7 as the checkpoint.
It refused every publish because "block 6 is lost", while it held the confirmed 6. It also refused to replace that block, which lay below its base.

## Cause

A reader had the node fetch both versions of 7, and the standby's was saved first. After a start the node asks for receipts of its last block, and took the first saved.
The replicas rightly answered that this block's predecessor was lost. But the key's next block would have named the checkpoint, whose branch was whole.
Two rules chose the key's last block, and below the base they differed.

## Fix

The node resumes the version that its next block will name, and none if it does not hold that one.

## Test

`AKeyGoesOnFromItsCheckpointThoughAnotherBranchHasLostABlock`. Before the fix it showed the false loss behind a sentry. In the open, the next block did not follow the checkpoint.

## Wrong guesses

A first reading blamed the schedule's operator, which never uses `force-ready`. That does end the refusal, but nothing that the key needed was lost.

## Cost

None. At or above the base both rules chose the same block.
