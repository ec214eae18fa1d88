# Blocks on a fifth branch with the same bytes stayed pending

**Found by** the author of an earlier fix (a model), who looked for the same mistake elsewhere.

## How it showed

Peers held four versions of number 2, all with one body and each with another history. The producer built on a fifth, and its next block was never confirmed.

## Cause

A receipt needs the predecessor with the history that the block names. But the bound on versions made its exception only for a named body that the node lacked.

## Fix

One rule, `Header.NeededBy`, serves the store and the chain: a version is let in if a held successor follows it, and follows none that is held.

## Test

`TestAFifthBranchWithTheSameBytesIsConfirmed`.

## Other options, and wrong guesses

My first form kept the old exception beside the new one. Each successor could then bring in two versions, one for the body and one for the history. A hostile producer could have doubled the versions with each number downwards, and some work on a number is quadratic in them.

## Cost

None.
