# A node begun at a checkpoint silently skips a confirmed sibling that all its peers hold

**Found by** a tester, a model, on real processes. **Open:** no fix has been tried, and it has no test yet. This is the report.

- **Severity: loss** (to the reader). S17, D1, D8, B5; delivery.md: such a node fetches "from a retained fork on". guarantees.md admits it ("takes it only in its first hour"); I saw no case for it.
- **Trigger, ordinary:** a lost node is rebuilt with `--checkpoint` from a snapshot of 65 minutes ago. Just after the snapshot, a replacement of number 18 of 20 was confirmed. The reader resumes from its own positions, with lineages.
- **Happened:** in 40 s it got blocks 21 to 25, and no sibling, conflict, gap or note. All four peers held the block. With `BUSY=1` (1 run) plain blocks of the same age did come, so the reader has no sign that it is too late.
- **Runs:** 3 of 3, and once with a restored backup. Controls: without `--checkpoint`, or at 50 minutes, it comes.
- **Cause (read):** `internal/core/chain/intake/admit.go:236` `mayBeSibling` and `logs/forks.go` `forkTable` (`InWindow`) stop at the window, while plain blocks are served through the grace.
- **Fix to try:** on a node that has not pruned that number itself, list and take forks of any age that peers still hold. Or keep the header as an expired fork, so that streams tell a conflict.
