# A node that started before its machine had an address took a minority for a quorum

**Found by** the tester of the fixes (a model), as a regression of `two-families-no-quorum`.

## How it showed

The node got ready on two of five bootstrap nodes, and signed a confirmed number again.

## Cause

With only loopback addresses the machine used no family, so every entry was marked as of another. Those that answered lost the mark, and the silent ones passed for their second addresses.

## Fix

**Replaced**: the mark and its test have gone, see [mixed-families-make-quorum](mixed-families-make-quorum.md). What follows describes the fix as it was.

A machine with no wider address marks no entry. And the mark counts for nothing once another listed node has answered in that family.

## Test

The last new cases of `TestANameIsMarkedIfTheNodeDoesNotUseItsFamily` and `TestMostBootstrapNodesAreCountedByNodeAndNotByAddress`.

## Cost

Such a node, with a list that gives each node in both families, can need ready peers until its next lookup, within ten minutes.
