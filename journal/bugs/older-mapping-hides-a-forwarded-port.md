# An older mapping hid a forwarded port

**Found by** the [second reader of loosened tests](../reviewed-tests.md), a model.

## How it showed

In the simulator, a newcomer did not reach a node at its forwarded port within 3 s.

## Cause

The node had just sent the newcomer a dial-back. Its router then answered the newcomer's Hello through that mapping, from an address that the newcomer had not called.

## Fix

A node whose own calls come from another address than it advertises sends its dial-backs from new ports.

## Test

`TestANodeIsDialedAtItsForwardedPortThoughItsRouterAnswersFromAnother` failed before. No real router was tried.

## Cost, and another option

Such a node opens a socket for each dial-back, within the limit of 50 a second. Taking a Welcome from any address was not built: the newcomer's own NAT would drop it.
