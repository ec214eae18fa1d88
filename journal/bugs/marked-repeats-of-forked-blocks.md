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

A second reader (a model) found that this proof needs those headers to be gone from every node. **Left to try:** ask the block's keeper for the headers up to the side branch's end, before fetching it.
