# A restart hands readers a pruned sibling, without `possible`

**Found by** a tester, a model, on real processes.

- **Severity: wrong answer.** The manual says that "a repeat always has `possible`". This one is **unmarked**, so an application applies it twice.
- **Trigger, plain use:** a replaced number has expired and is pruned, and its segment still has younger blocks (up to 10 minutes). An application that has had every block takes `GET /v1/checkpoint`. The node is restarted cleanly.
- **Happened:** the stream from the checkpoint gave `conflict 3, sibling 3`, with no `possible`. So did that of a reader whose `start` was after block 20. A reader with its own unbroken positions got only the conflict.
- **Runs:** 3 of 3. Control (no restart): only the new block.
- **Cause:** `internal/storage/store/open.go` `loadEntry` lists blocks below a pruned floor again, until the first pruning at 30 s. The checkpoint names only branches that were held when it was made, and is not vague below the base, so `position/view.go` finds the sibling "beside a walk" and certainly new.
- **Also found** by a second tester (a model), as a marked repeat to a reader with unbroken positions, when later segments were gone.
- **Fix:** the journal records when pruning moved a base. A start leaves out the blocks below it that were saved and had expired by then. [Checkpoints are vague](checkpoint-repeats-sibling-unmarked.md) too.
- **Test:** `TestARestartBringsNoPrunedBlockBack`.
- **Cost:** one field in the heads, which earlier releases ignore. The first start after an upgrade lacks it.
- **Tried in vain:** dropping the relisted blocks at Open unless a consumer keeps them. The second tester's case still failed, and in four random trees a consumer kept its blocks.
