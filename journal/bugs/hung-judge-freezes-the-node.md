# A `JudgeBlock` that hung froze its node

**Found by** a model that read the journal and the known issues.

## How it showed

The node answered nothing, not even its status, and could not be closed.

## Cause

The judge ran on the event loop, with no deadline.

## Fix

It runs on another goroutine while the loop waits, so a quick judge sees no difference. After 2 s the loop goes on, with the note `judge_failing`. Blocks wait until the call returns, and its verdict is kept.

## Test

`TestAJudgeBlockThatHangsLeavesTheNodeAnswering`, and `TestAnInlineJudgeThatHangsGetsNoSecondCallAndKeepsItsVerdict`.

## Cost

1.8 µs for each verdict, by `BenchmarkInline`.

## Other options, and what is left

The queue of `Config.Judges` with one call at a time was not tried. It would hold each push until the next turn of the loop.
