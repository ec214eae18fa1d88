# Setting the members on a full disk answered 500

**Found by** a tester (a model), as a lead.

## How it showed

`PUT /v1/members` got `internal`, where a publish gets 507 `disk_full`.

## Cause

Only the block store marked the errors of a full disk.

## Fix

The node gives `ErrDiskFull` for any file that the disk had no room for, unless the outcome is unknown or the signer failed.

## Test

`TestAFullDiskHasOneKindOfErrorWhicheverFileItRefuses`.

## Cost

None.
