# A late replacement moves its key's later blocks to the end of a replay

**Found by** an independent tester (a model), on real processes.

- **How it showed:** two keys took turns, and one then replaced its block 1. A replay gave `A1 B1 … B10 A2 … A10`.
- **Cause:** a sibling comes before its producer's next number, and the lane waited for the sibling's time.
- **Fix:** the lane goes by the earlier of the two blocks.
- **Test:** `TestALateSiblingDoesNotPutOffItsProducersBlocksInAReplay`.
- **Cost:** the sibling itself comes early.
