# One bootstrap node of three was taken for a majority

**Found by** the tester of the operator's tools (a model).

## How it showed

A producer was set up again from its key while two of three bootstrap nodes were down. It got ready and signed a confirmed number again, if their names did not resolve, or if the third alone had an IPv6 address.

## Cause

The majority was taken over resolved addresses, in either family. A name that failed left the total, and a family with one address was a quorum by itself.

## Fix

The core gets each name with its addresses, and counts nodes (`chain/bootstrap.go`). A name stands for as many as it has addresses of one family, and for one at least. Names that share an address or a key are merged.

## Test

`TestMostBootstrapNodesAreCountedByNodeAndNotByAddress`. It needs the new form of the list, so the old code was seen to fail only in the case on real processes.

## Other options, and wrong guesses

One vote for each name is simpler, but makes one node a majority of a name that has three addresses.

## Cost

A list with two literals for each node stopped a new network: see [two-families-no-quorum](two-families-no-quorum.md).
