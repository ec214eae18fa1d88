# A node that had been cut off delivered votes that were up to 20 s old

**Found by** an independent tester's check of its clients' record (a model), on real nodes. No release had it.

## How it showed

`f7e2ce67` promised that a vote is accepted within 5 s, or 8 s while the node is starved. The check, which allows 9 s at a node that runs throughout, failed. In a run that we traced, the late votes had been cast during a partition, and came as it healed.

## Cause

[Owed votes](../votes-restart.md#owed-votes-do-not-expire-with-the-window) were made for nodes whose machine is full. But a node was owed every vote until it was first ready, and again whenever it was unready with a lag of 10 ms.
So an ordinary partition was enough, whose votes nobody is promised.

## Fix

Votes from after the start are owed only from a lag of 50 ms, at which the node has the note `busy_cpu`. And only those that were still in the window when the lag began: it had reached 8 s back.

## Test

`TestANodeIsOwedVotesFromAfterItsStartOnlyWhileItIsShortOfCPU` and `TestARunningNodeThatFallsBehindForWantOfCPUIsOwedVotesAgain` each have a case that failed without the fix.
The check then held on the traced seed, with a load that left the nodes time. On cores that are overloaded, it can still fail.

## What must stay

Each of these keeps votes that are promised. Where the two promises conflict, delivery wins: an application can drop a vote by its signed time, and cannot get back one that its node has dropped.

| a vote can be | when | without that |
| --- | --- | --- |
| 8 s old | The node fetches the rest of a slot, or all its peers have just been silent. | [Allowing the first only under lag or on full links](../alternatives/fetch-late-only-under-load.patch) lost a vote at 7 of 8 sound nodes in `TestAVoteThatLeftItsVoterAtTheEndOfItsWindowStillSpreads`, and 15 deliveries in `TestASlowBystanderCostsTheOthersNothing`. |
| 20 s old | It was signed in the 2 s before the node's start. Only streams of the whole window carry it. | A quick restart must lose none. On full machines, 27 of 80 did. |
| 20 s old | The node was short of CPU, as above. | Real nodes lost votes that were cast after their partition had healed. |
| 20 s old | Shared links are [jammed](shared-links-collapse.md). | 99.0% of the votes arrived in place of 99.98%. |
| 19 s old | It arrived within the window, and waited for a processor. | [In a storm](../votes-backlog.md), the worst node got 48% of the votes in place of 99.4%. |

Old votes are now [marked `late`](../votes-reports.md). No node can both keep to the window and pass `TestANodeThatIsAwayForLittleMoreThanTheWindowLosesNoVote`: a vote from the first second of a cut of 6 s is over 5 s old when the first packet comes.

## Cost

A node that starts inside a partition misses and counts the other side's votes, as a running one does.
`fast-chain-faults` at 70 nodes and an overloaded `machine-faults` at 300 deliver the same share of votes as before, on one seed each.
