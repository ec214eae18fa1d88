# Two data folders could share one store

**Found by** the tester of the store (a model), as a lead.

## How it showed

By reading: a copy of a folder whose `store` is a link to another volume starts beside the original, and both write the same segments.

## Cause

Only the data folder was locked.

## Fix

The store's own folder is locked too, if it exists at the start.

## Test

`TestTwoFoldersCannotShareOneStore`.

## Cost

None.
