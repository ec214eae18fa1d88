# A passed vote that came before its height was lost

**Found by** a developer, a model, by reading, and then on real processes.

## How it showed

`TestAValidatorWithAWrongClockMissesNoCommitThatWaitsForIt` passed over 100 runs on busy cores and under [`test/jitter`](../../test/jitter).
With one node after another paused for 50 to 400 ms, it failed in 3 runs of 18: a commit lacked a validator, although its proposer had waited for 8 s.

## Cause

Peers pass on the votes of a validator that a node does not hear, and the node put those of the next height straight into the queue of consensus.
That is in time only if the votes that end the present height are ahead of them. After a pause those can still be on their way by broadcast.
CometBFT then discards the early vote, and no peer passes it twice.

## Fix

The inbox also keeps such votes, 256 at most from all peers, and gives them to consensus again at their height.
They still go straight into the queue too, so a peer that floods the inbox's list does no more harm than the bug did.

## Test

`TestAPassedVoteThatOutrunsTheLastHeightsVotesCounts` fails without the fix. The first test is unchanged, and passed 36 runs of 36 with the same pauses.
In those runs 13 heights still took the whole 8 s, with no validator absent. That was not traced. CometBFT probably does not skip its wait if the block comes after the last precommit.

## Cost

Up to 8 MB of memory, and a repeat of each early vote in the queue of consensus. Nothing is passed while all validators are heard.
