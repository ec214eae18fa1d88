# A publish got `busy` while its node was asking its peers

**Found by** the audit, in its small networks under random faults.

## How it showed

Publishes with a short `wait` got 429, "still waiting for earlier blocks", with no earlier block in the queue. The audit allows no such answer there.

## Cause

An earlier fix refuses a draft whose `wait` has passed, with one error for all causes. A key that has signed elsewhere, or lacks a block, waits for its peers for up to 5 s.

## Fix

That wait ends in `not_ready`.

## Test

`TestADraftThatRunsOutOfPatienceWhilePeersAreAskedIsNotReady`, and the audit.

## Cost

None.
