# A gap outlasted the restart of the only holder

**Found by** a tester (a model).

## How it showed

A stream got a gap 2 s into a restart of 3 s. After the holder was back, new streams got it at once for 43 to 50 s.

## Cause

Silent peers were not waited for, and the store answered every stream from one finding until the second pruning.

## Fix

The search waits 10 s for each contact and remembered node (see `false-gap.md`). A finding answers only the streams that were open when its search began. Of several holes the one that was sought longest ago goes first, so a client that keeps asking starves no other.

## Test

`TestAHolderThatRestartsIsWaitedFor`, `TestANewStreamAsksAgain`, `TestStreamsThatKeepAskingForOneGapLeaveOthersTheirTurn`.

## Cost

Each new stream waits for its own gap, 2 s or more. A client that closes its stream sooner never sees it.
