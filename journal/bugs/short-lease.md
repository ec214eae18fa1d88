# A mapping that was granted for less than a minute lapsed

**Found by** earlier testers (models), against a stand-in router in a network namespace.

## How it showed

NAT-PMP gateways that granted 60 s or 30 s, as RFC 6886 allows, lost the mapping again and again while the node called itself reachable. Also, a router whose outside address was in 192.0.0.0/29, as behind DS-Lite, was taken for public.

## Cause

The lifetime in the answer was never read, and the renewal came each minute.

## Fix

A mapping carries the lifetime that was granted, and is renewed after half of it, or after a minute if that is less. A lifetime of 0 is a refusal. 192.0.0.0/29 counts as a carrier's range.

## Test

`TestAShortMappingIsRenewedBeforeItEnds` and `TestARouterBehindACarriersNATIsNotCountedOn`, in virtual time. The real case then had no lapse in 125 s.

## Other options, and wrong guesses

None.

## Cost

More requests to such routers.
