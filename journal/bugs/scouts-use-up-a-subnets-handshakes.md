# The scouts of 16 topics used up a subnet's handshakes

**Found by** the fixer of topics (a model).

## How it showed

By arithmetic, and then in virtual time. It was not run on processes.

## Cause

Sixteen quiet topics dialed five times a second, and a node allows an origin four handshakes. Among the nodes of one /24, requests would have got `peer_busy`.

## Fix

All of a node's scouts together keep to half of that rate.

## Test

`TestTheScoutsOfAllTopicsLeaveHandshakesForRequests`.

## Cost

With over six topics, each scout moves less often: every 8 s with 16.
