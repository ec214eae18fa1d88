# Forked blocks can come again, marked

**Found by** random schedules. **Open.** Nothing is lost, and each repeat has `possible` set.

| case | why it stays | test, expected to fail |
| --- | --- | --- |
| Repeats from a node with holes push a real branch out of a position. | That node cannot tell them from real branches, and a position is bounded. [Two fixes failed](../expired-forks.md#a-position-full-of-repeats). | `TestRepeatsPushNoRealBranchOutOfAPosition` |
| A node that saw part of a side branch fetches its expired end for a reader that took the whole branch. | The position names only the branch's own end, so a third branch would look the same. Not to fetch it would lose that block. [What was tried](../expired-forks.md#the-position-records-what-it-had). | `TestAnExpiredBlockInsideAReadersSideBranchDoesNotComeAgain` |
