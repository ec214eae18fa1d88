# A node whose disk hung stayed ready

**Found by** an independent tester (a model), on real processes.

## How it showed

The producer's file system was frozen for 40 s. Every publish failed, yet `/readyz` gave 200 and there was no note.

## Cause

Only a save that had returned an error counted as one that failed. The first job to hang, the write of `answers`, was not timed at all.

## Fix

Saves, numberings, probes and upkeep start through `StartOnDisk`. Once one has taken 10 s, the node is unready with `cannot_save`. Time in the queue behind writes that do end is left out, and so is a pause of the process.

## Test

`TestANodeIsUnreadyWhileItsDiskHangs`.

Two tests of a narrow majority kept nodes behind with writes of a minute, and one demanded that such a node get ready. They now use slow uplinks, with the same limits. Both still fail without `narrowlyClear`, and one without its time limit.

## Cost

A disk that needs over 10 s for one batch makes its node unready until that ends.
