# A retired key's backlog filled the disk

**Found by** an independent tester (a model), on real processes.

## How it showed

One of two producers was over its share, and was retired as the manual says. The node fetched its whole backlog, saved none of the other key's 6 further blocks, and stayed unready.

## Cause

The store divided the room only while several producers were listed, and a retired key is none.

## Fix

Former and retired keys [have shares](../disk-shares.md) too. The first version counted only those that held blocks. The first of two retired keys then took half, and the producer was left 15 blocks of its 20. Counting every retired entry [stranded blocks](key-change-strands-returner.md), so closed keys are now bounded together.

## Test

`TestRetiredKeysLeaveAProducerItsPart`.

## Cost

Beside one producer, a retired key gets half of the room on a node that joins.
