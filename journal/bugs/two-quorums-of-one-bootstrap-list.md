# Both sides of a partition had most of one bootstrap list

**Found by** a developer (a model) as a suspicion, and shown by the fixer of starts (a model) in the chain's test world, not on real processes. It came with the fix for [dual-stack-fresh-no-quorum](dual-stack-fresh-no-quorum.md).

## How it showed

Seven nodes remembered nobody. Three were listed by names with an address of each family, two by IPv4 and two by IPv6. A partition parted the three from the four, and all seven got ready.

## Cause

There were two kinds of quorum: most of all the nodes, and most of each family. Two of one kind always meet, but one of each need not. The three were 3 of 5 in each family, and the others 4 of 7.

## Fix

Either kind must also have most of the list's entries, as they are before any are merged by key. Every node counts those alike.

## Test

`TestTwoSidesOfAPartitionAreNotBothMostOfTheBootstrapNodes`.

## Other options, and wrong guesses

Dropping the quorum by families would bring the earlier bug back. Asking it for half of the nodes would do so for three of five nodes that are each listed twice.

One name still stands for as many nodes as it has addresses of one family. If its IPv4 and IPv6 addresses are different machines, that is too few, and a node that reaches only one family cannot tell.
So IPv4 now decides. A node that is known only at a name's IPv6 address counts once it is ready, or once all the name's IPv4 addresses have answered. `TestTwoMachinesBehindOneDualStackNameAreNotBothAQuorum` failed before.
Counting such a name as two nodes would stop every new network that lacks IPv6. As it is, a new one whose names have dead IPv4 addresses needs `force-ready` on most of its bootstrap nodes: it gets the same datagrams as the IPv6 side of that partition.

## Cost

A group that has most of the nodes but at most half of the entries waits. Before, it did so too, unless it had met the others at all their addresses in this start, or had most of each family.

## Letting IPv4 decide was undone

An independent tester (a model) showed that a new network never became ready if its name's IPv4 address did not answer. A NAT that does not hairpin is enough for that. `f7e2ce67` starts, and the manual promises it.

No rule can have both. The IPv6 machine of a parted name gets the same datagrams as one whose IPv4 address is dead. Letting IPv6 decide would only move the hang to networks without IPv6.
So a name again stands for as many nodes as it has addresses of one family.

`TestANewNetworkWhoseNameHasADeadIPv4AddressGetsReady` failed before, and the tester's script now holds. `TestTwoMachinesBehindOneDualStackNameAreNotBothAQuorum` is expected to fail again.
That takes a name whose families lead to different machines, a partition between them, and nodes that remember nobody. Readers get the blocks of both sides.

A second reader (a model) could not break this proof.

## With trusted nodes

The proof needs a network whose only way to begin is the name. With trusted nodes listed it has another, so each address of a name then counts as a node, unless two are known to lead to one key.
`TestTwoListedMachinesBehindOneDualStackNameAreNotBothAQuorum` failed before. The cost: a node that remembers nobody and reaches only one family needs ready peers, or most trusted nodes.
