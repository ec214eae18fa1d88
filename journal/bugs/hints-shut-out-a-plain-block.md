# Streamed blocks kept the plain one before them from a slow link

**Found by** a developer (a model), in `streamed` with blocks of 12 MB.

**How it showed.** A DSL node lacked the plain block for 10.4 to 13.2 s, while it saved the later ones.

**Cause.** The push had left that block short. Hints of the next blocks then filled the downlink, and the pull has only a tenth of a full one.
Relays do withhold hints from a node that is behind. But a node said so only for old blocks, which is after the 10 s.

**Fix.** It also says so while a live block of over 3 s waits for its downlink.

| 70 nodes, four seeds | the slowest arrival of that block, s | of the run's last block |
| --- | --- | --- |
| before | 5.6, 13.2, 4.8, 11.8 | 0.6 to 2.2 |
| after | 5.2, 5.8, 4.2, 5.3 | 2.2 to 2.9 |

**Test.** `TestLargeStreamedBlocksDoNotMakeAPlainOneLate`, which was expected to fail.

**Cost.** Such a node loses its head start on the next blocks, as the last column shows.
