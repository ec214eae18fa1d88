# A `tar` backup that runs across a compaction lacks a consumer's blocks

**Found by** a tester, a model, on real processes. **Open:** no fix has been tried, and it has no test yet. This is the report.

- **Severity: loss.** K18, D16, K15; operations.md: "tar warns of files that change meanwhile. The copy is still good".
- **Trigger, plain use:** a node with `--disk-limit-mb 48` keeps one key's expired blocks for a consumer, which has acknowledged another key's. The manual's `tar` runs for about 10 s (a 2 MB/s target), across a pruning that compacts.
- **Happened:** the running node had all 60 unacknowledged blocks before and after. The backup lacked 39, 39 and 26. Restored, the node was ready with no note, and the consumer got `gap 14-52`. Peers have pruned them, so they are gone.
- **Runs:** 3 of 3. Control (the same slow backup, after the compaction): 0 lost.
- **Cause:** `internal/storage/store/compact.go:22` `compact` copies live blocks to a new segment and deletes the old one at once (`removeEmpty`). `tar` listed the folder before the new segment existed, and finds the old one gone. The start does not notice that segments are missing.
- **Fix to try:** compact under the same name (write `N.seg.tmp`, rename over `N.seg`; a table that does not match must be rebuilt), so that every listed name keeps its live blocks. A delay before deleting only narrows it. Also give `damaged_file` if a segment that the journal knows is missing.
- **Elsewhere (read):** a producer's pending blocks, of which it has the only copy; an archive; rsync.
