# A confirmed block was called pending, or expired

**Found by** an independent tester (a model).

## How it showed

After a stop of two hours the status counted a confirmed last block as pending. And the retry of a confirmed block got `expired` once most peers had begun at a later checkpoint (`confirmed-retry-says-expired`).

## Cause

A restart or a repeat asks for receipts again, and then forgot that the block was on record as confirmed.

## Fix

The pending entry keeps that. Such a block is not counted, and where no receipt can come any more it is answered as confirmed.

## Test

`TestABlockOnRecordAsConfirmedIsNotPendingAfterALongStop` and `TestTheRepeatOfAConfirmedBlockBelowThePeersCheckpointsSucceeds`.

## Cost

None. The first such retry still takes 10 s.

## Other options, and what is left

Answering every repeat from the record would stop showing that the replicas have gone. Not built.
