# A node stayed ready without a block that a narrow majority held

**Found by** the fixer of [rare failures](../rare-failures.md) (a model).

## How it showed

Of 140 simulated nodes, 70 held a block. After 10 s, 23 of the other 70 were still ready.

## Cause

A census asked 64 contacts, and such a sample falls on either side of half.

## Fix

While between a third and two thirds of its peers are ahead, a node that this would make unready asks all its contacts.

## Test

`TestABareMajorityShowsAmongMoreContactsThanOneCensusAsks`: none is ready now.

## Cost

In that state a node sends each contact one Digest a second, in place of 64 in all.
