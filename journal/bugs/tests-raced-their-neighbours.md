# Tests lost a race to the nodes of other tests

**Found by** a developer, a model, with `-race` and about one core for the whole root package.

## How it showed

| test | failure |
| --- | --- |
| `TestABlockIsRebuiltFromAddedLentAndGossipedTransactions` | no block used the pool |
| `TestJudgesThatNeverReturnHoldUpNothingElse`, `TestABatchLargerThanTheCreditIsTakenWhole` | `ErrBusy` |
| `TestAPeerConnIsANetConn` | `PingPong` timed out |
| `TestHintsPassAGuardAndOutliveNoAbandonedDraft`, `TestASentryUsesItsPrivatePeersHints` | a hint never came |
| `TestANodeThatPostsAndClosesAtOnceIsHeard` | `Close` gave up |
| `TestTenLateBlocksShowInMetricsStatusAndLog` | another cause of lateness |

## Cause

In each, a node must beat a fixed time or its own push. Up to 23 other tests ran their nodes in the same process meanwhile.

## Fix

These run alone, as do two more that rely on a hint or a lookup. Their limits and assertions are the same.
In `TestAGuardSignsAListAndASignerThatWillNotStillPublishes` the header's signature waits for the list's, which had only 100 ms more. That one was not seen to fail.

## Test

Those tests.

## Other options, and wrong guesses

More blocks alone did not help: all 80 outran their lists in 2 runs. A second reader took that change out of two tests, since it made them less strict. Alone, on a third of a core, all 36 blocks used the pool.

## Cost

The root package's tests take about 55 s longer. A machine that stalls for seconds can still fail them.
