# A key's new block waits 15 minutes on a node that had never heard of the key

**Found by** a review of this journal (a model), as an [untested guess](../mixed-schedules.md). A test then showed it.

- **How it showed:** a reader of a lost branch stood at block 40 on a node with no header of its key. The key began again with block 1, which was held back for 15 minutes.
- **Cause:** a block that is published while a reader stands above it shows a fork, and comes after 10 s. The node noted such a reader only for keys that it knew.
- **Fix:** a stream also counts from when it was opened. Noting every unknown key for all streams was not built, since any client can name 400,000.
- **Test:** `TestANewBlockBelowAReaderComesSoonOnANodeThatHadNeverHeardOfItsKey`.
- **Cost:** none. A reader that had no stream open then still waits for the key's next block.
