# Two of three dual-stack bootstrap nodes were no quorum

**Found by** a tester (a model), on real processes.

## How it showed

Each was listed by two literals. A new network stayed unready until the third came.

## Cause

The addresses of a node that had answered counted once, and those of the silent one twice: two of four.

## Fix

Most of the IPv4 nodes together with most of the IPv6 nodes are a quorum too. That is most of the addresses, as the promise says, and any two such quorums meet.

## Test

`TestMostBootstrapNodesOfEachFamilyAreAQuorum`, and the tester's script.

## Other options, and wrong guesses

Counting the larger family alone would undo [mixed-families-make-quorum](mixed-families-make-quorum.md).

## Cost

If the two silent entries are two nodes, two of four nodes are a quorum. They still have four of the six addresses.
