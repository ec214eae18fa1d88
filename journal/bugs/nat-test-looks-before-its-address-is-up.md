# The NAT test looked for a temporary address before the kernel had it ready

**Found by** a developer, a model, by reading, after [the same race](udp-test-sends-before-its-address-is-up.md) had failed another test.
It did not show in 720 setups.

## Cause

A new IPv6 address is tentative until a work queue has run, even without duplicate detection. `TestIPv6PrivacyAddressesComeAndGo` asked once, at once, which address a host sends from.
It would fail if only the stable one was ready, and go on with nothing checked if neither was.

## Fix

It waits until the host sends from a global address other than the stable one.

## Test

That one.

## Cost

None.
