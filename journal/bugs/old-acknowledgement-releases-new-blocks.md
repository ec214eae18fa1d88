# A bare number from before a reset releases unread blocks

**Found by** an independent tester (a model), on real processes.

- **How it showed:** after a network was reset under its old name, the acknowledgement `{producer, seq: 10}` got 204, and ten unread blocks were pruned.
- **Cause:** a number alone was taken for an order to skip. No node can tell that from a stale one.
- **Fix:** [a position needs a lineage](position-without-lineage-skips.md). `Node.AckBlocks` had the same hole, and now needs each block's hash.
- **Test:** `TestANumberAloneAcknowledgesNothing`.
- **Cost:** a caller that skips by number gives the lineage `skip`.
