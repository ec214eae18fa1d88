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

## At full size

With 540,000 blocks, which is 90 minutes at the default limit, the producer still took 5.5 to 5.9 s on one core, and a replica 1.7 to 2.0 s. Its record had 808,000 lines in 212 MB.
That was read whole into memory, each line was copied to check its sum, and each key and hash was copied twice to allow capitals. Without those three the record opens in 1.7 s, from 3.8 s. A start was still 3.1 to 3.8 times a replica's,
so the lines now have a reader of their own, which leaves any unusual one to the JSON package.
The tests are `Open_HoldsNoFileInMemory` and `Line_IsReadAsByTheJSONPackage`, and [the runs at the limits](../limits-under-caps.md) have the starts.
