# A node calls fresh blocks expired, and a new consumer begins above them (fixed in part)

**Found by** a tester (a model), on real processes.

## How it showed

A node had two sentries, of which one had begun at a checkpoint after block 40. It found blocks 8 and 25 damaged while the other was paused.
For about 4 s it answered `expired` for block 8, which was under a minute old. A consumer that was made then got 26 to 50, and no gap.

## Cause

The paused sentry lost its say, and the base moved on the other's word. That is by design: the node goes on, and seeks what it has skipped for an hour.
But until those blocks were back, the history began above the highest hole, and everything below the base counted as expired.

## Fix

A block that follows one inside the window cannot have expired. So while a skip is open, and no peer has said that its blocks expired, the history begins
before the lowest such block that the node holds in or just below the skip, and before the unbroken run that it is in. Ages count downtime, and the node's own checkpoint stays the floor.
Skipped blocks after that beginning are `unavailable`. A stream waits for them, or names them in a gap.

**Cost.** If no node has them any more, a stream without a place now ends in a gap, for up to an hour, where it began silently above them. Fetches say `unavailable` for as long.
Nothing changes on the path of blocks, on the wire or on disk. The status still gives the base as `first`.

## What is open

A node that holds no fresh block below the hole cannot tell: its store is new, it was away for over an hour, or the damaged block was its oldest. Its history begins above the hole until that is filled.

Two other rules were weighed, and not built:

- Begin before every such skip. A new node behind a checkpointed sentry skips from number 1, so each of its streams would begin with a gap for blocks that really have expired.
- Give no beginning while the skip is sought. With the holders out of reach that lasts an hour, and stops the streams of every producer. To wait only for the first search through the sentries is left to try.

## Tests

`TestSkippedBlocksAboveAFreshOneStayInTheHistory` fails without the fix, and `TestAHistoryBeginsAboveSkippedBlocksThatExpiredDuringAStop` guards the other side. The tester's case passes.
`TestSkippedBlocksStayInTheHistoryOfANodeThatHoldsNoEarlierOne` is expected to fail.
