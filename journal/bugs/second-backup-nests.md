# The manual's backup worked only once

**Found by** the tester of the operator's tools (a model).

## How it showed

A second `cp -a first backup` copied into `backup/first`, and the restore then brought back the first backup without a word.

## Cause

`cp` and `mv` go into a folder that exists. The test ran each recipe once.

## Fix

Each recipe makes a new folder.

## Test

`TestTheManualsBackupRestoreAndUpgradeLoseNoBlock` takes two backups, with a new consumer between them.

## Cost

None.
