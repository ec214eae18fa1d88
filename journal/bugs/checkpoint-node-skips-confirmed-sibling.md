# A node begun at a checkpoint silently skips a confirmed sibling that all its peers hold

**Found by** a tester, a model, on real processes.

- **Severity: loss** (to the reader). The manual said that such a node fetches "from a retained fork on". The guarantees admitted the loss ("takes it only in its first hour"), and the tester saw no case for it.
- **Trigger, ordinary:** a lost node is rebuilt with `--checkpoint` from a snapshot of 65 minutes ago. Just after the snapshot, a replacement of number 18 of 20 was confirmed. The reader resumes from its own positions, with lineages.
- **Happened:** in 40 s it got blocks 21 to 25, and no sibling, conflict, gap or note. All four peers held the block. With `BUSY=1` (1 run) plain blocks of the same age did come, so the reader has no sign that it is too late.
- **Runs:** 3 of 3, and once with a restored backup. Controls: without `--checkpoint`, or at 50 minutes, it comes.
- **Cause (read):** `internal/core/chain/intake/admit.go:236` `mayBeSibling` and `logs/forks.go` `forkTable` (`InWindow`) stop at the window, while plain blocks are served through the grace.
- **Elsewhere:** in the simulator a plain joiner lost it too, when its history began just above the reader.
- **Fix:** a stream or consumer that has taken blocks, and stands below a base that the node did not prune its way to, says so to the store. The node then compares all its forks with its peers', and takes
  versions through the grace. Doing so on every joiner was not built: each would hand its readers every fork of 60 to 90 minutes ago, as repeats.
- **Test:** `TestASiblingPastTheWindowComesOnANodeThatBeganAboveIt`.
- **Cost:** one more poll. Other readers of that node may get those versions, marked if they may have had them.
