# Forked blocks can come again, marked

**Found by** random schedules. **Open.** Nothing is lost, and each repeat has `possible` set.

## A position full of repeats

Repeats from a node with holes push a real branch out of a position, and its blocks come again. `TestRepeatsPushNoRealBranchOutOfAPosition` is expected to fail.

[Two fixes failed](../expired-forks.md#a-position-full-of-repeats), and no choice of what to forget can succeed. Take nine such blocks, of which one is a true sibling and eight are the reader's own ancestors.
The node lacks the headers that link them, so it sees the same whichever is the sibling. It forgets the same one in all nine runs, and in one of them that is the sibling. Any larger position has such a run with more blocks.

A second reader (a model) could not break this proof. It does not bind a named consumer, for which the node could keep more than a position.

## An expired block in a side branch

A node that saw part of a side branch fetches its expired end for a reader that took the whole branch. `TestAnExpiredBlockInsideAReadersSideBranchDoesNotComeAgain` is expected to fail.

The position names only the branch's own end, and the headers in between have expired. A reader of a third branch gives the node the same evidence, and is owed the block.
[Not to seek a block where a side branch passes](../alternatives/seek-nothing-under-a-side-branch.patch) ended the repeat, and lost that reader's block (`TestAnExpiredBlockBesideAReadersSideBranchIsFetched`).
A marked repeat is the lesser bug. [An earlier fix](../expired-forks.md#the-position-records-what-it-had) covers the ends that a reader can foresee.

A second reader (a model) found that this proof needs those headers to be gone from every node. So a second attempt [fetches the numbers up to the side branch's end first](../alternatives/links-before-an-expired-end.patch). Its reader has had both branches, and the stand-in for the peers serves every version of a number that is asked for.

| peers keep | blocks that come again, before | after |
| --- | --- | --- |
| The whole side branch | 1 | 0 |
| That branch up to the record's end | 1 | 1 |
| Both branches | 46 | 32 |
| The first branch, and the side branch up to the record's end | 46 | 53 |

It helps only if some peer has kept more of the branch than the node that made the record, and otherwise costs a search for each number, or more repeats. It was not taken.
