# A paused node counted nine times the votes that it lacked

**Found by** a tester (a model), once, and repeated by the fixer of the votes (a model).

## How it showed

One of two real nodes was stopped for 10 s. It lacked 288 votes and counted 2,592, in two runs of two. With three nodes, one lacked 1,000 and counted 1,080.

## Cause

A voter tries a vote about nine times in its window, and the paused node's socket kept every try. Each copy counted as a drop.
The 80 were votes that the node had, and was too late to relay. They shared a counter with votes that it had no time to verify.

## Fix

A node remembers the votes whose drop it has counted, for at least a window, and counts their copies as duplicates. Votes that are too old to relay have their own counter.

## Test

`TestAPausedNodeCountsEachVoteThatWaitedInItsSocketOnce`. The other tests of the counts allowed for copies, and now ask for the exact number. The real nodes now count 288 and 1,000.

## Other options, and wrong guesses

The census was suspected. Its pages could be matched to a question for a later page whose answer was lost, but that only put the count off by a round. A page now has to fit its question: `TestAQuestionWhoseAnswerWasLostDoesNotTakeAnEarlierPage`.

## Cost

Up to about 2 MB on a node that has dropped many votes. A vote that was delivered, and comes again after the node has forgotten it, still counts once.
