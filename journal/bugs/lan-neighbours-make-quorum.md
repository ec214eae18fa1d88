# Neighbours on one private subnet made a quorum

**Found by** earlier work, which stated it as a limit; judged a bug by the reviewer of the record (a model).

## How it showed

A node of a public network restarted while it could reach only three ready peers at one address of 100.64.0.0/10, or on its own LAN. It got ready. The promise asks for three distinct subnets.

## Cause

Each peer at a private address counted as a subnet of its own, so that a network can run on one LAN.

## Fix

In a public network private addresses count by /24 or /48 too. A network is public if the node has met a peer at a public address, or most of its bootstrap addresses are public.
A caller that a proxy has given a private address counts by the public one at which it has answered a Challenge.

## Test

`TestNeighboursOnOnePrivateSubnetAreNoQuorumOfAPublicNetwork` and `TestANewNodeTellsAPublicNetworkByItsBootstrapList`, in virtual time. `TestNodesThatJoinThroughAProxyOutliveTheirSeed` holds the proxy, on real processes.

## Other options, and wrong guesses

A first fix took any public address for a public network, and knew no proxies. It was undone: a seed behind a masquerading proxy never got ready, and nor did a LAN's joiner whose list had one dead public address.
We then thought that both look from inside just like the neighbours. But each Pong says which address the peer dialed.

A second fix went by that, but it is the peer's own word, so three neighbours could pass for a proxy's callers.
`TestNeighboursThatClaimToHaveDialedAPublicAddressAreNoQuorum` holds that now. It has moved to the overlay, since the chain no longer sees such a claim.

## Cost

A node whose network has a public member, and that reaches only peers on one private subnet, needs a majority or `force-ready`. Behind a proxy, all callers that cannot be dialed count as one subnet.
