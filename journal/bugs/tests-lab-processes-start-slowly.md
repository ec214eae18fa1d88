# Tests of the lab assumed that processes start quickly

**Found by** a developer, a model, with delayed syncs and a pausing scheduler.

## How it showed

`TestRunDoesEveryEvent` counted no packet that its partition had dropped, in 3 of the first 6 such runs. The test on four machines once skipped all its slots. No promise was broken.

## Cause

The seed puts the partition on two joiners, and it ends 1.7 s after they are started. [A raced process can take longer](crash-test-proves-nothing.md).
Machines share a fixed start, so there nothing waits for a node to be ready.

## Fix

If the partition drops nothing, the same one is run on nodes that were up from the start, and must drop packets there.
The test on four machines follows a round that proves nothing with another, up to five, as `TestCrashes` does.
Every round is held to every promise, but a machine that says that it came late may count as crashed in a round that is then no evidence.
The test of pools got such rounds too. A second reader took them out, since it had never failed for want of a head start.

## Test

Those tests.

## Cost

None. With about one core for all of their 50 raced processes, these tests still fail: blocks do not arrive within the drain, and the checker says so.
