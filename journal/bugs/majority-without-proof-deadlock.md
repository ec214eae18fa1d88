# Two of three reachable nodes had no proof of it, and no quorum

**Found by** a tester (a model), as a regression of the fix for [nat-node-counts-itself](nat-node-counts-itself.md).

## How it showed

Three reachable nodes went down, and the only bootstrap node stayed down. The other two stayed at `no_quorum`, if one had joined while the other was away, or if both had been upgraded.

## Cause

A node counted itself only after a stranger had reached it. In a small network there is one chance of that, at the first contact.

## Fix

The peer that gets a Check sends a dial-back itself, from a new port. No NAT has a mapping for that port, so this proof can be had from any peer at any time.
The checker again holds every reachable node to counting itself, and lets none behind NAT do so.

## Test

`TestANodeGetsProofThoughNoStrangerIsLeft`, and the tester's script on real processes with each of its three triggers.

## Other options, and wrong guesses

We first took it for proven that not every node can have proof, and eased the checker for those without. That holds only while each node sends from one port.

## Cost

A node opens a socket for one datagram, up to 50 times a second. A NAT that filters by address alone lets that datagram in: see [address-filter-nat-counts-itself](address-filter-nat-counts-itself.md).
Peers of an older release send no such dial-back, and nor can one whose firewall lets only its own port out.
