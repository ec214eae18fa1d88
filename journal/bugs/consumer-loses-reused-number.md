# A consumer kept only the last block of a branch at pruned numbers

**Found by** the tester of an earlier fix, a model, on real processes.

## How it showed

A twin of a key confirmed 51 to 55 after the majority had pruned 1 to 100. The majority saved only 55. A consumer whose application was away never got the others.

## Cause

Peers list only the end of such a branch, and only an open stream asked for its parents.

## Fix

A node with consumers asks for the parent of each such block, for as long as that is inside the window.

## Test

`TestAConsumerKeepsAWholeBranchOfExpiredNumbersThoughItsApplicationIsAway`.

## Other options, and wrong guesses

To have every node follow such parents would let one peer with false ages bring all expired history back everywhere. Not built. A node that has never pruned still relies on a skip or an open stream.

## Cost

The branch comes at about a block a second. The search for the shared ancestor repeats each minute for up to an hour.
