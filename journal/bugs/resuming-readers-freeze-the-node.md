# Readers that resume together freeze a node with a long history

**Found by** an independent tester (a model), on real processes.

- **How it showed:** with 120,000 blocks, 100 readers that reconnected held publishes up for 2 to 8 s, and the node turned unready.
- **Cause:** a new reader judged every held block, which the store copied under its read lock. `GET /v1/checkpoint` did so too.
- **Fix:** both use an [outline](../outlines.md).
- **Test:** `TestNoQuestionOfAReaderVisitsTheWholeHistory`.
- **Cost:** see the outline's page.
