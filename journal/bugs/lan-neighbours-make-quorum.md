# Open: neighbours on one private subnet make a quorum

**Found by** an earlier round, which stated it as a limit; judged a bug by the reviewer of the record (a model).

## How it showed

A node of a public network restarted while it could reach only three ready peers at one address of 100.64.0.0/10, or on its own LAN. It got ready. The promise asks for three distinct subnets.

## Cause

Each peer at a private address counted as a subnet of its own, so that a network can run on one LAN.

## Tried, and undone

Counting private addresses by /24 or /48 whenever the node knew of any public address. It stopped two ordinary networks from starting. A seed behind a masquerading proxy sees every
peer at the proxy's private address, and never got ready (`TestNodesThatJoinThroughAProxyOutliveTheirSeed`). And a joiner of a network on one LAN stayed at `no_quorum` if its list had
one dead public address, as the tester of readiness (a model) found. From inside, both look just like the neighbours that must not count.

## Test

`TestNeighboursOnOnePrivateSubnetAreNoQuorumOfAPublicNetwork`, of which two cases are expected to fail. Shown in virtual time only.
