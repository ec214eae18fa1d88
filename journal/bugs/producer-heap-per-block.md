# A producer needed more heap for each block than is stated

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

A key published 40,000 blocks with request IDs. Each cost its node 778 bytes of heap, where 500 are stated. A replica needed 413.

## Cause

The ledger in `storage/answers` took 315 bytes for each block: an entry with the key, the hash and the ID, and two lists in a map.

## Fix

An entry is kept in 32 bytes. It points to the store's header, and has 15 bytes of the ID's SHA-256. Ordered trees of pointers replace the map, so no key is stored twice. The same run then gave 503 bytes, and 455 once the store's own entry was packed into 96.

## Test

`TestAnEntryFitsInWhatARetainedBlockMayCost` was an expected failure. It now saves its blocks first, as a producer does, and has the same limit.

## Other options, and wrong guesses

A tighter entry with its own hash came to 112 bytes by arithmetic, where 87 are left. It was not built.

## Cost

The file has the ID's digest, and no longer the ID. An earlier release that opens it answers a retry by ID with `ambiguous`. A lookup takes some 20 comparisons in place of one hash. One more module, `tidwall/btree`.
