# A remembered limit overrode a new `up_mbit`

**Found by** an independent tester (a model), on real nodes.

## How it showed

A node that had run behind a policer was started on a sound link with `--up-mbit 500`. It kept to 1 Mbit/s, and its first block took 3.7 s.

## Cause

The ceiling in the file `rates` was applied whatever was configured.

## Fix

The file also has the rate that its run was told. A start with another rate drops the ceiling.

## Test

`TestANewlyConfiguredRateEndsARememberedCeiling` failed without the fix. `TestRatesAreReadWithOrWithoutTheConfiguredOne` covers the older file.

## Cost

A node with `up_mbit` finds its limit afresh at its first start after the upgrade.
