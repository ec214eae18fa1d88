# A returning node brought an expired fork back

**Found by** an independent tester (a model).

## How it showed

A node was started after a week. All others saved both versions of a week-old replacement again, and their readers got them.

## Cause

A store's clock stands while it is down. A sibling below the base was taken by its age alone, without the downtime that the entry tells.

## Fix

Below the base, a listed block whose age and downtime pass the window is as old as both.

## Test

`TestANodeThatReturnsAfterLongBringsNoExpiredForkBack`.

## Cost

If a holder's wall clock jumps forward by an hour across a restart, nodes that have pruned the number take its sibling only from other holders.
