# Each renewal left another UPnP mapping behind

**Found by** earlier testers (models), against a stand-in router in a network namespace.

## How it showed

A router that takes a renewal for a conflict (718) got a new outside port each minute, and kept all but the last after a clean stop.

## Cause

718 always meant "another host has this port". And one failed renewal made the node forget its mapping, so the stop did not remove it.

## Fix

On 718 the node asks whose the mapping is. If it is its own, or the router does not say and the node made it, the node deletes it and adds it again. That also takes back a permanent mapping after a kill. The last mapping is remembered through failed renewals.

## Test

`TestUPnPKeepsOneMappingAndSparesANeighbours` and `TestAMappingWhoseRenewalFailedIsRemovedAtTheStop`. The real case then used one port in 140 s and left none.

## Other options, and wrong guesses

Taking 718 on its own port for success would let the lease run out. Deleting without asking would remove the mapping of a neighbour that got the port after the router restarted.

## Cost

With such a router, new callers find the port shut for one round trip on the LAN each minute.
