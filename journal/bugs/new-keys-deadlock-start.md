# The dead keys of one machine kept a whole network from starting

**Found by** a tester (a model).

## How it showed

One of four nodes was made anew four times, each time with a new key at the same address. When all four restarted, the three others stayed at `no_quorum`.

## Cause

The fix for `moved-peer-counts-twice` kept every old key of an address for an hour, and each counted in the total.

## Fix

The memory keeps the latest two keys of an address.

## Test

`TestANodeThatIsMadeAnewAgainAndAgainDoesNotOutnumberTheOthers`.

## Other options, and wrong guesses

Letting an unknown key replace the old one keeps the total smaller. But the old node may only have moved, and two majorities of three that differ in one member need not meet.

## Cost

For an hour after a node was made anew, its old key still counts as a node that is down.
