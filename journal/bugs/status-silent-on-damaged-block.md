# `larkcast status` said nothing of a damaged block

**Found by** an independent tester (a model), on real processes.

## How it showed

`LarkcastDamagedBlocks` fired, and the text of the status had nothing on it.

## Cause

It left out four figures on which alerts rest.

## Fix

It prints the damaged blocks, the failed saves, the disk limit and the bound on upload.

## Test

`TestStatusShowsWhatTheAlertsRestOn`.

## Cost

None.
