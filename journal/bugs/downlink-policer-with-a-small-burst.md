# Behind a policer with a small burst, a node got almost no blocks

**Found by** an independent tester (a model), on real nodes.

## How it showed

Behind 100 Mbit/s with a burst of 10 packets, a node got 2 blocks of 12, and took its link for 3 to 6 Mbit/s. `92772d5`, which has no gauge, got them all.

## Cause

Data leaves in turns of up to 18 datagrams, so each turn lost its tail at any rate. The gauge answered each loss with a lower rate.

## Fix

The sender sees the lost tails in the Arrivals that it already gets. After six in a row, over 0.6 s, it sends that peer short turns, paced at its downlink (`bandwidth/depth.go`). The wire is unchanged, and it is the senders that need the upgrade.

## Test

`TestAPolicerWhoseBurstIsUnderAStripeBreaksNoPromise` failed in 6 of its 10 settings without the fix.

## What failed

Raising `mostChance` only moves the burst at which the rate collapses, and leaves the loss.

## Cost

A shallow flow takes more system calls. These runs are simulated, with `--nodes 100 --set duration=21s`. They also cover the changes to claims, trains and the votes' congestion.

| scenario | p95 in s: before, after | mean upload: before, after |
| --- | --- | --- |
| `larkspur` | 0.39, 0.39 | 1.29, 1.29 |
| `shared-links` | 0.45, 0.45 | 1.57, 1.57 |
| `bad-links` | 0.43, 0.43 | 1.37, 1.37 |
| `policed-receivers` | 1.03, 1.00 | 1.80, 1.67 |

With these changes the open schedule `72000645f` no longer fails, and `72000930f` and `35044a` ceased to at about the same time. The timing has moved, and their causes are not fixed.
