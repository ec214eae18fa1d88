# After a partition that outlasts the retention, a resting key's confirmed blocks give neither block nor gap

**Found by** a tester, a model, on real processes.

- **Severity: hang** (a loss that the reader is not told of). The guarantees say that "every node keeps each producer's latest header". An earlier try to show it had failed in its set-up.
- **Trigger:** 3 nodes of 8 confirm blocks 4 to 6 in a partition of 100 minutes. It heals, and the key publishes nothing more.
- **Happened:** for the 120 s tried, a reader on the large side got nothing of that key. Its node was ready with no note, had `known: 3`, and answered 404 "not here yet" for confirmed block 5, while three peers had the signed header of 6. By the code it lasts a whole window (24 h with `retention = "24h"`), and begins again at each restart.
- **Runs:** 4 of 4. Control (50 minutes): the blocks come.
- **Cause:** `internal/core/chain/history/base.go:195` `againstBase`: 3 "gone" against 4 "unseen" is `refused` until `signedAt`, in memory only, is a window old. `NoteSigned` has verified the header, but neither keeps nor shows it, so no stream sees a hole and no gap search runs.
- **Fix:** once the header is verified and as many peers as confirm a block say that it is gone, the store counts those numbers as fetched on request. A waiting stream then runs the search, which asks every peer.
  The base still waits for its window.
- **Test:** `TestARestingKeysBlocksThatExpiredInAMinorityAreAGap`.
- **Cost:** a few liars can turn the wait for a block whose body never got out into a gap, which skips nothing.
