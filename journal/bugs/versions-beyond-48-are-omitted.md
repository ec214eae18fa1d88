# Confirmed versions beyond 48 were left out

**Found by** an independent tester (a model).

## How it showed

Four nodes of one key, on four sides of a partition, each had 15 replacements of block 1 confirmed. Every stream then lacked 13 of the 61.

## Cause

Each node bounded only the versions that it held, at 16, and nodes take 48.

## Fix

A side may add its share of the 47 further versions: the part of the remembered nodes that have been heard since the request. Disjoint sides then stay within 48 together. A first replacement is always allowed.

## Test

`TestEveryReplacementThatIsConfirmedOnAnySideOfACutIsHandedOver`, with two, three and four sides. It replaces a test with two, in which 2 nodes of 7 made 15 replacements. They now make 13.

## Cost

A side with under a third of the nodes gets `not_ready` before the 16th version. A second replacement may wait for a round trip.

## Other options, and what is left

With no cap, one listed key could put 540,000 versions on a number, and each save compares them all. Not built.

Left: a node behind sentries, or cut off for over an hour, takes its side for the network. Four of those can still pass 48, and so can dozens of nodes with one key.
