# A new label that never left its node was confirmed

**Found by** the tester of that fix, a model, on real processes.

## How it showed

A cut-off producer replaced a confirmed block with the same bytes and another label. Once the number had expired at its peers, a retry got 200.

## Cause

The record of the highest confirmed block is a position, which names no label. The fix for retries of confirmed blocks began to answer by it. That was never released.

## Fix

A position counts only for a block that replaces none, and has no version with the same bytes. The record of answers, which has labels, decides the rest.

## Test

`TestANewLabelIsNotConfirmedByTheReceiptsOfTheOld`, which failed before. The tester's case passes.

## Cost

After a restart, a last block that is a replacement shows as pending until its receipts have come again.
