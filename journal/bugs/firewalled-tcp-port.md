# A firewalled TCP port keeps a publish pending

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

Four nodes needed three confirmations, and one had only TCP. The producer's firewall opened only its UDP port. All saved the block, and the publish stayed pending.

## Cause

A reachable producer with a TCP listener asks for no relayed receipts, and nothing checks that its port can be called.

## Why it is open

The signed receipts of known keys have not cured it, since such a producer never asks for them. No fix was tried.
Asking for relayed receipts whenever a block is late would let two relays invent confirmations for a producer that needs to trust none.
A dial-back by TCP would tell the two cases apart, and needs a new message.

## Test

`TestTCPPortBehindAFirewallDelaysNoPublish`, which is expected to fail.
