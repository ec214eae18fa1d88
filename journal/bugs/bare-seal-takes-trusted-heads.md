# Under a seal with no end, a new node took a thief's blocks

**Found by** a tester (a model), with the acceptance script `joiner-takes-a-thiefs-blocks-under-a-bare-seal`.

**How it showed.** The node delivered five forged blocks, where the manual says that it waits.

**Cause.** The heads that most trusted nodes hold stood in for the missing end, and they were the thief's.

**Fix.** Those heads count only for a key that no list has sealed, and trusted nodes no longer state them for one.

**Cost.** A new node has none of that key's blocks until an end is named. It has the note `block_excluded`.

**Test.** `TestAThiefsRecordGivesAJoinerNoEndForASealWithoutOne`, which wanted the old rule and now wants the wait. `TestAJoinerGetsASealedHistoryBelowRejectedBlocksOnTheTrustedNodesWord` now has time seal its key.
