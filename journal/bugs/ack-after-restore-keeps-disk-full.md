# After a restore, the application's true acknowledgement kept the disk full

What this page leaves open has since been fixed: see [consumers](../consumers.md).

**Found by** the tester of the operator's tools (a model).

## How it showed

A node with room for one retention period was restored from a backup whose consumer had acknowledged all 70 blocks. The application came back and acknowledged block 135. The disk filled at block 83, and the node was still unready after 200 s, with no `consumer_astray`: 3 runs of 3.

## Cause

A position ahead of the store releases nothing, and it had overwritten the one that released blocks 1 to 70. The node needed their room to reach block 135. The note was given only on a ready node.

## Fix

Beside a position that is astray, a consumer keeps the last one that was not, in its journal too. That one releases what it did before, and spares a late rival as before. The note no longer waits for readiness. In the same case the node was ready 3 s after the acknowledgement, in 3 runs of 3.

Part of it is open: blocks that the consumer had not acknowledged in the backup can still fill the disk. The note then says to acknowledge a block that the node holds, which made it ready within 3 s.

## Test

`TestAnAcknowledgementAheadTakesNoReleaseBack`, `TestAnAcknowledgementAheadReleasesNoLateRivalOfAReleasedBlock`, `TestANodeThatIsNotReadyNamesAConsumerAstray`. `TestAConsumerAheadOfAStoreThatItsUnreleasedBlocksFillMakesRoom` is expected to fail.

## Other options, and wrong guesses

The status showed that peers had come to block 135. But a number does not tell a true position from one of another network, whose application has had none of these blocks. A cure for the rest has to fetch that block's signed header and compare it. That was not tried.

## Cost

About 250 bytes in `consumers.log` for each such position, in the new field `proven`. Earlier releases ignore it.
