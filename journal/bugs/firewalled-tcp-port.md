# A firewalled TCP port kept a publish pending

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

Four nodes needed three confirmations, and one had only TCP. The producer's firewall opened only its UDP port. All saved the block, and the publish stayed pending.

## Cause

A reachable producer with a TCP listener asks for no relayed receipts, and nothing checks that its port can be called.

## Fix

Such a producer asks for relayed receipts once a block is late and it has too few contacts. It counts only those that a listed key or an earlier contact has signed, so it trusts no relay's word. The note `few_peers` names the TCP port.

## Test

`TestTCPPortBehindAFirewallDelaysNoPublish`, which failed before.

## Cost

Such a publish takes about 3 s. While a reachable producer has too few contacts and a late block, those pass each of its requests on to up to eight others.

## What is left

A replica on TCP whose key is in no list still does not count: `TestTCPPortBehindAFirewall_UnlistedReplicaCounts`. To take the relays' word would let two of them invent confirmations for a producer that needs to trust none.
A dial-back by TCP would not make that safe. The same two contacts would be asked for it, and need only stay silent. `--transport udp` is the operator's word that the port is shut.
