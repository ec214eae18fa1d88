# Raising `retention` hands expired forks to every reader

**Found by** a tester, a model, on real processes. **Open:** no fix has been tried, and it has no test yet. This is the report.

- **Severity: wrong answer.** K17 (store.md: a longer window holds "only for blocks that had not expired by then"), B5, D5 (no listed cause).
- **Trigger, plain use:** a block was replaced ten hours ago. One node keeps it for a consumer, and the others have pruned it. The retention goes from 1h to 24h by rolling restart.
- **Happened:** the other nodes saved the versions again. A reader that had had both got `conflict 3, sibling 3?`. One whose `start` was after block 20 got both, marked `possible`. It never had them, so by the documented rule it applies them.
- **Runs:** 4 of 4. Control (same restarts, same retention): only new blocks.
- **Cause:** `internal/core/chain/intake/admit.go:236` `mayBeSibling` (and `logs/log.go` `InWindow`) call a block fresh by today's window. `LatelyPruned` does not outlast the restart.
- **Not cured by counting downtime,** the first fix listed for `returning-node-revives-expired-fork`: the ages here are true.
- **Fix to try:** store with each floor the time up to which blocks were pruned, and take a version below the base unasked only if it was published later. And never hand a reader a block at or below its `start` that was published before it began.
