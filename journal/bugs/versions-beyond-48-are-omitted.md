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

## Nodes that take their side for the network

A node behind sentries, or cut off for over an hour, cannot know its share. Four of those still passed 48.

Nodes now take 240 versions. An answer holds 48, so it draws them at random, and a node asks again while its fingerprint differs. In simulation, 226 versions from 15 sites reached 30 nodes 2 s after the heal.
Earlier releases still take 48, so the shares stay as they are, and those peers are told of a full set from there on.
The tests are `TestEveryReplacementThatIsConfirmedBehindASentryIsHandedOver` and `TestAnEarlierReleaseIsToldThatMoreVersionsThanItTakesAreAFullSet`.

## What is left

**Open** from 16 such sites: `TestEveryReplacementOfAKeyAtSixteenSitesIsHandedOver` is expected to fail. Sides that cannot talk pass any fixed cap, if there are enough of them.
Without a cap, one key stalls every node's streams. We had a key fill three numbers, and timed each block on a busy virtual machine, once:

| cap | saving it | one stream |
| --- | --- | --- |
| 48 | 0.2 ms | 0.7 ms |
| **240** | 0.4 to 0.6 ms | 3.7 ms |
| 960 | 0.9 ms | 26 ms |

A key may publish a block every 10 ms, so at 960 a stream no longer keeps up.
