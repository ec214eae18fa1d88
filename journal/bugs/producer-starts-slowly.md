# A producer with 775,000 blocks took 40 s to start

**Found by** an independent tester (a model), on real processes. A replica took 4.3 s.

## Cause

The limit on memory stayed at 400 MiB until the start was over, so the collector ran all the time. Each line of the record of requests was parsed twice, and changed two B-trees.

## Fix

The limit follows the heap during a start. Lines are parsed once, and the trees are built from sorted lists at the end. The record of 200,000 blocks opens in 1.7 s, from 4.9 s.

## Test

`MemoryLimitFollowsAStart`. The tests that reopen the record check its indexes, and none checks the time.

## Cost

A large start uses more memory, as the running node does.
