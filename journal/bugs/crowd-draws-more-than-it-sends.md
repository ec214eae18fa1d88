# A crowd drew more bytes than it sent

**Found by** the [second reader of loosened tests](../reviewed-tests.md), a model.

## How it showed

2,000 identities from one subnet made a node send 6,738 KB for their 4,724.

## Cause

4,150 KB were lists of contacts. Each identity with one of the subnet's 128 places had an allowance of its own.

## Fix

One public subnet gets 64 KB of such lists a second, with a burst of 512 KB.

## Test

`TestThousandsOfIdentitiesDrawNoMoreBytesThanTheySend` failed before.

## Cost, and what is left

Hundreds of nodes in one public subnet that join at once through one outside node may have to ask again. Below that rate a list is still larger than its question, but it goes only to an address that has finished a handshake.
