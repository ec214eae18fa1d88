# A reachable node took two lost datagrams for a NAT

**Found by** the random schedule 1594.

## How it showed

A node restarted in a partition that left it half of its peers, did not count itself, and was ready 8 s late.

## Cause

At its first join 10 of 12 dial-backs arrived. Nine came from known peers and were left out, so the count was one of three: a clear failure. No stranger was left to undo that, and the node took itself to be behind NAT.

## Fix

If a dial-back from a new port has reached an untranslated address, a check that misses under a quarter of all dial-backs is no first failure.

## Test

`TestTwoLostDialBacksOfTwelveDoNotPutAnOpenNodeBehindNAT` has the counts of that schedule. The schedule itself passed before this fix, by another change's shift of its timing.

## Cost

None.
