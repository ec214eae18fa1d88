# A producer needs more heap for each block than is stated

**Found by** an independent tester (a model), on real processes. **Still open.**

## How it showed

A key published 40,000 blocks with request IDs. Each cost its node 778 bytes of heap, where 500 are stated. A replica needed 413.

## Cause

The ledger in `storage/answers` takes 315 bytes for each block: an entry with the key, the hash and the ID, and two lists in its index.

## Fix

None was built. By estimate, a tighter entry and index would still take about 180 bytes, where 87 are left. To fit, an entry would have to share the store's header, and keep its ID in the file alone.

## Test

`TestAnEntryFitsInWhatARetainedBlockMayCost` is expected to fail.
