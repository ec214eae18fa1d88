# A start that waited for a producer's share gave no gap

**Found by** the tester of the clients (a model).

## How it showed

A consumer stood before three expired blocks, and later ones filled their producer's share of a nearly full store. After a restart it got no gap, so it could release nothing, and the node stayed unready.

## Cause

A start may search for gaps only [while it waits for a full disk](full-start-gives-no-gap.md). A share refuses the header, so no block waited to be saved.

## Fix

A full share counts too, if the start waits for that producer.

## Test

`TestAStartThatWaitsForAFullShareStillGivesAGap`.

## Cost

None.
