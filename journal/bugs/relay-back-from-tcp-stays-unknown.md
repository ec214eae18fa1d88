# A relay that was back from TCP never relayed again

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

After 25 s without UDP, ten relays of a small network stayed `unknown`. A bootstrap node uploaded 13 to 15 copies in place of 3.5.

## Cause

The move to TCP forgot the reach, and no stranger was left to prove it again.

## Fix

A node that was reachable when it left presumes that on its return, until checks fail.

## Test

`TestARelayThatIsBackOnUDPIsReachableAgain`, which failed before. In the acceptance script all ten are reachable after 6 s.

## Cost

One that has moved behind NAT meanwhile claims reach for three checks.
