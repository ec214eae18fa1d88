# A restarted sentry dropped its validator's accepted votes

**Found by** an independent tester (a model), on real nodes.

## How it showed

A validator's only sentry was down for 8 to 12 s. The votes that the validator accepted in the first 1.5 s reached nobody, though it still had them. They were reported as `lost`.
In the test world the validator also lost the others' votes of that time, and a voter whose holders had all restarted lost its own.

## Cause

Old votes spread by recovery alone, and a node was owed none from over 2 s before its start.

## Fix

A poll names the first slot that its sender needs passed on: that of a vote which it has given up, or behind sentries its first owed one. The receiver is owed the slots from there on.
It shows them in its answers too, since nobody polls a narrow reader. A node behind sentries seeks the time of their silence, which takes in votes that a sentry acked before it died.

Seeking whatever a tally shows from before the start was not built. Every node that has just started shows such slots, so each restart would fetch up to 20 s of votes in place of 5.

## Tests

`TestSentry_ARestartLosesNoVoteThatIsStillKept`, `TestSentry_VotesThatDiedWithItAreFetchedAgain` and `TestStranded_VotesPassThroughHoldersThatHaveRestarted` failed without the fix. The acceptance script loses none at 8 and 12 s.

## Cost

One optional field in a poll, which `dfdd41a6` skips and does not send. A node that is asked fetches up to 20 s of votes at its start, and streams of the window get those. Any peer can ask that.
The request is not passed on, so votes do not cross two nodes in a row that have both restarted. `TestSentry_VotesCrossTwoRestartedNodes` is marked as expected to fail, and passes if only the sentry restarts.
