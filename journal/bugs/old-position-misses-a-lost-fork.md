# After an upgrade, a reader that had crossed from a lost branch misses confirmed blocks

**Found by** the checks of the clients' record, and [reproduced](../claims.md#earlier-releases): 14 readers of 48.

- **Cause:** a position of a release without siblings claimed every block below it, until its node knew of some fork. No node can tell that reader from one whose key never forked.
- **Fix:** losing nothing comes first, so such a position claims only its own block and what its trail shows. That takes in the first release's cursors and consumers, which the earlier trial left out.
  The search for a fork went, and so did the wait for a trail's blocks, which could now spare only 24 repeats.
- **Test:** `TestAnOldPositionGetsTheBlocksBesideALostBranch`.
- **Cost:** a reader that resumes from `92772d5` or earlier gets the retained blocks once more, as siblings with `possible`. Its consumer keeps them until it has. A program that cannot
  recognise repeats gives the lineage `skip` once, and takes the old risk.

The rule has [since been narrowed](../old-positions.md) to keys that show a fork, and the loss is a known issue again where nothing does.
