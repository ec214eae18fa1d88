# After clocks were set back, a validator behind a restarted sentry lost every vote

**Found by** an independent tester (a model), on real nodes.

## How it showed

All clocks went back by over 20 s, and then a sentry and its validator restarted. About 50 votes got 202, and the three nodes that had kept running got none.

## Cause

A voter that has just started learns [the free lap](clocks-set-back-lose-votes.md) from the answers to its polls. A node named only what it had seen itself, and this voter's only peer had seen nothing.

## Fix

A sentry answers its private peers with the lap that it would take, which takes in what it was told. Other answers stay as they were, or a lap would go round for good.

## Test

`TestAVoterIsHeardIfItAndItsSentryStartAfterAllClocksAreSetBack` failed without the fix.

## Cost

None.
