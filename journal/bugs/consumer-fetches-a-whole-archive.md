# Any consumer made a returning node fetch a whole archive

**Found by** an independent tester (a model), on real processes.

## How it showed

A node was down for 200 minutes, and its consumer acknowledged the head as soon as it was back. It filled its 40 MiB with expired blocks from an archive, and saved no live one.

## Cause

`onlyArchives` asked whether there was a consumer, not whether one was owed the block.

## Fix

It compares the number with the lowest consumer's. The base moves up to that consumer, on a header from the archive, and the rest is fetched.

## Test

`TestAReturnerFetchesNoArchivedBlockThatItsConsumersHavePassed`.

## Cost

None.
