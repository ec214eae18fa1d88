# A busy key took room from the others' equal parts

**Found by** an independent tester (a model), on real processes.

## How it showed

Of three producers in 90 MiB, one kept 44. The others stopped at 23 and 22 of their 30, and the node turned unready.

## Cause

A key could take half of the room whatever the number of producers, and nothing takes room back.

## Fix

Beyond its part a key holds at most a third. **With four or more producers the bug is open:** [disk-shares](../disk-shares.md) says why.

## Test

`TestEachOfThreeKeysCanFillItsPart`. `TestEachOfFourKeysCanFillItsPart` is expected to fail.

## Cost

One busy key among three or more needs a disk of three times its history, where twice was enough.
