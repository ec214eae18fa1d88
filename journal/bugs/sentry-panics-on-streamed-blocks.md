# A sentry panicked on streamed blocks

**Found by** a tester (a model).

## How it showed

With two producers that streamed blocks of 6 MB, a sentry died of a nil pointer in 6 runs of 6.

## Cause

A sentry copies a stripe to its private peers at the end of the turn. If another block needed room in that turn, the flight shed its shreds and proofs, and the copy ran all the same. Timers asked whether the flight was over, and not whether it had shed.

## Fix

Work that needs a flight's shreds waits through `whileHeld`, which drops it after a shed. That covers the sentry's copy, the paced last hop and the producer's reserve. `shed` clears what those had noted. The case then passed 5 runs of 5.

## Test

`TestSheddingEndsWhatAFlightHadPutOff`. Both halves panic without the fix. So did 1 of the 78 simulated schedules of `TestNoNodeFailsWhereFeaturesMeet` that began in five minutes. With it, all 100 pass.

## The same mistake elsewhere

These were read, and found sound:

- A lookup that ends after a shed calls `onFound`. `Know` does nothing to an assembly that only passes shreds on, and `need` reads only the outline.
- Held leaves, top-ups and late Needs go through `paceLeaf`, which checks the proof.
- A flight with a stripe's quiet timer, an unacked handoff or an open audit is not idle, so it sheds only when it ends. Handoffs are then cancelled, and the other two check for the end.

Votes, the mesh and the pull have not been searched.

## Other options

A check for a nil proof in the copy alone leaves each other timer to remember the rule.

## Cost

A sentry makes a timer for each turn in which it copies, where it had one for the block. Not measured.
