# One voter kept the judge from all the others

**Found by** reading the stated limits (a model), and reproduced in virtual time.

## How it showed

A judge managed 2,000 votes a second. One listed key cast its allowed 10,000, and the others' 500 a second got no verdict in time.

## Cause

All items waited in one queue, in the order of their coming, under one bound.

## Fix

Signers take turns, and each gets only as much of the queue, and of the memory of verdicts, as it leaves free. The judge of blocks has the same rule for producers.

A tester (a model) then found that quiet voters still lost a quarter with calls of 1.5 s: every item left the queue after waiting 1 s. Each signer now keeps its share of the next calls (`TestAQuietVoterKeepsItsPlaceDuringASlowCall`). That alone did not pass: calls had meanwhile been made to begin small, and grew by only one item for a judge whose time does not depend on their size. Their growth now leaves out the quickest call's time. In the tester's run of 30 s the quiet voters still lost 14 to 21%.

Those were the votes of the first seconds. A call could at most double, so calls of 1.5 s took longer to grow than a vote waits. They now grow at once if half as many items again took under a tenth longer.
Nothing shows that before the second call has ended, at 3 s. Quiet voters that together cast more than the judge manages must still lose votes.

## Test

`TestALoudVoterKeepsTheJudgeFromNoOther`. `TestQuietVotersLoseNothingWhileTheCallsToASlowJudgeGrow` lost 133 of 1,200 votes without the last step.

## Cost

Both bounds have doubled, so that a lone signer has what it had. Many loud ones together can so take twice the memory. `BenchmarkJudgedVotes/100B/go` gave a 95th percentile of 128 and 138 ms before, and 125 and 141 ms after, on a busy machine.
