# A backlog of votes kept its memory for good

**Found by** a model, in the heap profile of a simulated storm. We had blamed each stream's account of losses for a larger heap. That does not show in the profile.

## How it showed

20 s after a storm on full machines, a node had 4.7 MB of heap. Of that, 1.6 MB was its empty queue, and 0.5 MB the votes that it had counted as dropped.

## Cause

The queue moved through its array and never let go of it. The dropped votes were forgotten only to make room for further ones, and each vote that is kept is looked up among them.

## Fix

A queue or a batch that has held a backlog takes a new array when that is over. The dropped votes are forgotten 25 s after the last of them.

## Test

`TestBacklog_ItsMemoryIsGivenBack` failed without either part, with 3,096 and 522 KB left.

## Cost

A starved node grows its queue again in each pause.
