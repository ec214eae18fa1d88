# A producer behind a policer with a burst of 5 kept to 1 Mbit/s

**Found by** an independent tester (a model), on real nodes.

## How it showed

Behind 50 Mbit/s with nftables' default burst, every arrival took over 10 s.

## Cause

That of [the downlink](downlink-policer-with-a-small-burst.md), on the sender's side.

## Fix

The same. While the uplink is limited, the lost tails of all flows also count together. The limit that they had set is lifted when the path turns out shallow.

## Test

`TestAPolicerWhoseBurstIsUnderAStripeBreaksNoPromise` failed without the fix.

## What each step gained

| slowest block | 20 simulated nodes | 4 real ones, five runs |
| --- | --- | --- |
| before | never came | never came |
| each flow learns alone | 22 s | 4.9 s, in one run |
| all flows together | 3.5 s | 4.9 to 9.8 s, on busy cores |
| and the false limit is lifted | 1.9 s | 1.2 to 2.7 s |

Lifting the limit on every such path broke `TestABusyLinkIsKeptFullWithLittleLoss`: a deep policer that is just empty clips turns too. So it stays if a longer turn has lately passed. The 20 nodes then take 2.1 s.
