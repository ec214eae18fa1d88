# A later confirmation did not cover a pending replacement

**Found by** the tester of the core (a model).

## How it showed

Block 2 was replaced with `wait=0` after block 3 had named it. Block 4 got 200 while no peer had the replacement, which died with the producer.

## Cause

Below a bypassed replacement any version does for a receipt, and a block never waited for an earlier one.

## Fix

It waits for a pending replacement, unless that lies below its replicas' bases, where it could never be confirmed.

## Test

`TestAConfirmationCoversAnEarlierReplacement`.

## Cost

Blocks behind a replacement are confirmed up to one retry later.
