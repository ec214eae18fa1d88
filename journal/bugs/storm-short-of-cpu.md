# A storm loses votes on machines that cannot verify them (counted, not fixed)

**Found by** runs on many small machines (a model).

## How it showed

Without AVX-512 IFMA, 1,000 nodes on shared two-core machines delivered 94 to 97% of 5,000 votes a second.

## Cause

The signatures take more processor time than the nodes have.

## Fix

None: cheaper votes are speed work. What is owed is that the loss is counted and shown, and no test held that.

## Test

`TestVotesThatAStormLosesForWantOfCPUAreCountedAndShown` simulates 20 slow nodes that deliver 97%. No lost vote is uncounted, promises 1 to 4 hold, and each node that lacks over 1% has the counters behind the notes `busy_cpu` and `votes_missed`. It passed when it was written.

## Cost

None.

## What no fix can reach

Later, a backlog [was kept for 19 s](../votes-backlog.md). A node must verify each vote itself, so one that verifies *v* of *r* votes a second falls behind by 1 − *v* / *r* seconds in each second, and any bounded backlog overflows.
Refusing casts for the slowest node would let anybody stop all voters. `TestANodeThatVerifiesFewerVotesThanAreCastLosesNone` and `TestANodeThatRestartsWithHardlyAnyCPULosesNoVotes` are expected to fail,
and both check that readers are told of each loss. This does not show that a machine which is only a little short must lose as many as it does.
