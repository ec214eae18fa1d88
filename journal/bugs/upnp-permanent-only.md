# Some UPnP routers never mapped the port

**Found by** earlier testers (models), against a stand-in router in a network namespace.

## How it showed

A router that takes only permanent leases, and says so with error 402 in place of 725, was asked the same thing four times.

## Cause

Only 725 led to a request for a permanent lease.

## Fix

402 does too.

## Test

`TestUPnPKeepsOneMappingAndSparesANeighbours`.

## Other options, and wrong guesses

Falling back after any error would turn a passing fault into a mapping that outlives a killed node.

## Cost

None.
