# A bootstrap list with two literals for each node never gave a quorum

**Found by** the tester of readiness (a model), as a regression of the fix for [bootstrap-minority](bootstrap-minority.md).

## How it showed

Three nodes listened on IPv4, and were each listed by an IPv4 and an IPv6 address. All were up, and all stayed at `no_quorum`.

## Cause

Two entries were merged only once both had shown the same key. An address that the node cannot send to never does, so three of six had answered.

## Fix

**Undone**: it gave a wrong answer, see [mixed-families-make-quorum](mixed-families-make-quorum.md). What follows describes the fix as it was.

The resolver marks an entry whose family the node does not use: it listens on an address of the other family, or its machine has no address of this one.
Such entries are taken for second addresses, so the list stands for as many nodes as its larger family has. That was already the rule within one name.

## Test

`TestMostBootstrapNodesAreCountedByNodeAndNotByAddress`, `TestANameIsMarkedIfTheNodeDoesNotUseItsFamily`, and the tester's script on real processes.

## Other options, and wrong guesses

Pairing the families whenever one is silent would take a timeout for an answer. The mark rests on the node's own addresses, so a node that uses both families still counts each silent entry.
Asking the peers which entries are theirs would be exact, but in the tester's case no machine had the IPv6 addresses.

## Cost

If a list has some nodes by IPv4 alone and others by IPv6 alone, a node of one family takes a majority of the larger part for a quorum, which may be half of all or fewer. It cannot tell that list from this one, and can never reach the other part.
A node that uses both families still needs ready peers if the listed nodes answer on only one.
