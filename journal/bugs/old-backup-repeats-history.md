# After an old backup is restored, a reader gets all its blocks again

**Found by** an independent tester (a model), on real processes.

- **How it showed:** a day-old backup held blocks 1 to 100, and its history began again at 501. A reader at 520 got all 100 as `possible` siblings.
- **Cause:** only a base that pruning had moved made the blocks below it archived. These were doubtful, and came when their wait ended.
- **Fix:** a base that moves over expired blocks, with the store's downtime counted, records that they are spent, unless a consumer needs them. They then count as pruned ones.
- **Tried in vain:** archiving any expired block below a base. A consumer then lost a block of another branch that it had kept (`TestABlockBelowAHoleThatIsNeverFilledComesAndItsConsumerKeepsItUntilThen`).
- **Fixed later:** unexpired blocks below a later checkpoint still came after 15 minutes, marked. They are news to a reader of another branch, and no held header tells the two apart. But the peers' do, and are younger.
  The stream now has the next blocks fetched, one at a time, until they meet the reader's anchor. In `TestBlocksBelowALaterCheckpointAreNotRepeated` 36 blocks came again, and now none does, for 28 that are fetched of the 85 spared.
  Headers alone would be cheaper, but only consumers can follow those, and a stream's proof would not outlast it. That was not built.
- **Test:** `TestAnOldBackupRepeatsNoneOfItsBlocks`.
- **Cost:** one field in the heads.
