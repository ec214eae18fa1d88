# Consumers kept positions of unknown producers without a bound

**Found by** the tester of the clients (a model).

## How it showed

Ten consumers of 100,000 made-up positions took the node to 642 MB, and to 491 MB after a restart with no client.

## Cause

[api-memory](api-memory.md) bounded such positions for streams only.

## Fix

The store admits 200,000 for all consumers together, and always 64 for each. What a release stored still opens whole.

## Test

`TestConsumersShareABoundOnPositionsOfUnknownProducers`.

## Cost

A second large consumer on a node whose members are not set yet gets `too_large`.
