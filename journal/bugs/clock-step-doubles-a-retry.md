# A step of the clock let a retry make a second block

**Found by** an independent tester (a model).

## How it showed

A producer was rebuilt at a checkpoint with its clock two hours behind. After the clock was corrected, a retry by ID of block 1 became block 5.

## Cause

The book of requests aged its entries by the wall clock, so its doubt about unseen blocks ended with the step.

## Fix

Entries have the store's clock. Each line still has the wall time for earlier releases, and theirs are converted when they are read.

## Test

`TestOnlyTheStoresClockEndsTheDoubtAboutUnseenBlocks`. `TestARetryIsRefusedWhileItsBlockMayLieBelowACheckpoint` now lets the store's clock pass too. The tester's script was not kept, and was not run again.

## Cost

Downtime no longer ends a doubt, so a retry can get `ambiguous` for longer.
