# Large vote extensions halted a chain

**Found by** a tester, a model, on real processes.

## How it showed

Seven validators on 5 Mbit/s with extensions of 600,000 bytes committed nothing in 130 s. CometBFT's own layer made two heights in 36 s.

## Cause

A catch-up was cut after 3 s without progress, votes were no progress, and each answer began with the same votes.

## Fix

A request names the votes that the caller has, and the answer skips them. A new vote is progress. Within a height, the patience doubles with each answer that was cut short.

## Test

`TestEachCatchUpThatIsCutAfterOneVoteGetsFurther`, which failed before. The tester's script was not kept, so its case has not been run again.

## Cost

A peer that begins an answer and stalls makes the next wait longer. Nodes of `f7e2ce67` ignore the added messages.
