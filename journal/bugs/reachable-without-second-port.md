# Reachable nodes did not count themselves where no dial-back comes from a new port

**Found by** two testers (models), as a regression of the last fix for [nat-node-counts-itself](nat-node-counts-itself.md).

## How it showed

After an outage three of five nodes stayed at `no_quorum`. Their firewalls passed only the nodes' own ports, or the node had joined a network of the last release.

## Cause

The absence of that dial-back was taken for a sign of NAT, where none could come.

## Fix

A node claims NewPorts once one has reached it. If after four checks no peer does, a claim of Reachable is proof as before. The checks go to peers that claim it, since those can send one.

## Test

`TestANodeWhoseFirewallPassesOnlyItsPeersOwnPortsHasProof`, and the testers' scripts.

## Other options, and wrong guesses

Accepting a claim that has stood for some seconds would pass both these and schedule 32503a, but only by their timing.

A last look at the node that alone has such a firewall found no safe rule, so no code was tried. Once it has a session with every peer, no stranger is left, and it gets the same datagrams as that home.
To tell them apart it would have to send nothing to one peer for 45 s, and then be called. In so small a network that costs more than the one answer that it would save.

## Cost

One flag, and in such a network the proof comes some seconds later. A node that alone has such a firewall needs `advertise`, since it sees what the home of 32503a saw: `TestTheOnlyNodeWhoseFirewallKeepsNewPortsOutHasProof` is expected to fail.

## A fix for the lone firewall that failed

We built the rule that a claim of Reachable is proof once the node has run for 45 s. That passed the test above, and failed `TestAStrangersCallIsNoProofWhileAnEarlierRunsMappingsMayLast`.
The home's peers keep its old mappings open, so its claim stands too. It would then be ready one answer early, which is worse than waiting for one more.

A second reader (a model) found no other rule. The 45 s of silence towards one peer is the only fix left to try.
