# A key's first publish after a failover waited for all its earlier blocks

**Found by** a model that [measured the packed index](../packed-index.md#on-real-nodes), on real processes.

**How it showed.** Nodes with 1.8 million blocks of their 64 keys, and no record of requests, were unready for 45 s when those keys first published. One key with 540,000 blocks took 5.2 s.

**Cause.** The first request entered every block that the record had not seen, with three inserts into B-trees for each. That runs as a job on the disk, and one that lasts 10 s makes the node unready.

**Fix.** Only a request that may be a retry without a number depends on those entries. Any other enters 4,096, and leaves the rest to later requests.
One that needs them all builds the indexes from sorted lists, as a start does. A request that has lost its number no longer has all blocks walked again.

**Test.** `Failover_OnlyARetryWaitsForAllEarlierBlocks`.

**Cost.** The first publishes each take some tens of milliseconds longer. A retry without a number still waits for its key's blocks, and for those of other keys' retries before it: see [the figures](../limits-under-caps.md).
