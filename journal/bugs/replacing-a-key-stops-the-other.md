# Replacing a greedy producer stopped the honest one

**Found by** an independent tester (a model), on real processes. No release had it.

## How it showed

In 100 MiB one key held 29 and a greedy one 49. Once an idle key had replaced the greedy one, each publish of the first got `disk_full`, with 22 MiB free.

## Cause

The producers divided what closed keys left, so the first key's part fell from 50 to 25.

## Fix

A key [keeps its part](../disk-shares.md#changes-of-members) across changes of members.

## Test

`TestReplacingAGreedyKeyLeavesTheOtherItsPart`, `TestTheDivisionHoldsThroughRandomChangesOfMembers`.

## Cost

Until the removed key's blocks expire, the new key may be left an eighth of the room. A changed part takes one more sync, as a rule at a pruning.
