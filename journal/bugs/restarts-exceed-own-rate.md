# Each restart gave a key a new burst

**Found by** the tester of the record (a model).

## How it showed

In a crash loop a node accepted 72 blocks where the limit allows 15, and its peers refused the rest.

## Cause

What a key had spent was kept in memory.

## Fix

Before its first block of a run, and after it has signed elsewhere, a key works that out from its held blocks and their ages. The result is capped at one burst ahead, since ages from peers can be too low.

## Test

`TestARestartGivesAKeyNoNewBurst`. Its half with a lost disk passed before too, as those starts take long enough.

## Cost

A publish just after a restart can get `busy` where it did not.
