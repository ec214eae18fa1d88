# Half of a bootstrap list that mixed IP families was a quorum

**Found by** the fixer of [two-families-no-quorum](two-families-no-quorum.md) (a model), as the cost of that fix.

## How it showed

A list had two nodes by IPv6 alone and two by IPv4 alone. A node that used one family was ready with two of the four.

## Cause

An entry of a family that the node does not use was taken for the second address of another listed node. That is a guess.

## Fix

The guess is gone. Entries are one node only if they share an address, a name or a key.

## Test

`TestHalfOfAListThatMixesFamiliesIsNoQuorum`. The case of `TestMostBootstrapNodesAreCountedByNodeAndNotByAddress` that wanted two answers of six entries to be a quorum now wants the opposite, and the resolver's test went with its mark.

## Other options, and wrong guesses

The two lists look the same from inside, so one of the two answers had to go. The promise asks for most of the bootstrap addresses. Pairing entries by port fails where all use the default.

## Cost

A new network whose list gives each node by two literals needs `force-ready` if one family is dead. One name for both addresses has no such cost.
