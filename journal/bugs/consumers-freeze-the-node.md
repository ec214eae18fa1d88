# Consumers freeze a node with a long history at each pruning

**Found by** an independent tester (a model), on real processes.

- **How it showed:** with 540,000 blocks, the slowest publish took 3 s with 4 idle consumers and 40 s with 64, and the node turned unready.
- **Cause:** for each consumer, `Evidence.Released` copied, sorted and walked every held block under the store's lock.
- **Fix:** positions are judged on an [outline](../outlines.md). `Astray`, `AckBlocks` and the wait for doubtful blocks made the same mistake, and use it too.
- **Tests:** `TestNoQuestionOfAReaderVisitsTheWholeHistory`, `TestFoldsChangeNoAnswer`.
- **Cost:** see the outline's page.
