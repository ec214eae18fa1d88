# A backlog of votes kept its memory for good

**Found by** a model, in the heap profile of a simulated storm. We had blamed each stream's account of losses for a larger heap. That does not show in the profile.

## How it showed

20 s after a storm on full machines, a node had 4.7 MB of heap. Of that, 1.6 MB was its empty queue, and 0.5 MB the votes that it had counted as dropped.

## Cause

The queue moved through its array and never let go of it. The dropped votes were forgotten only to make room for further ones, and each vote that is kept is looked up among them.

## Fix

A queue uses its array again, and gives it back 5 s after the last backlog. So does a batch. The dropped votes are forgotten 25 s after the last of them.

## Test

`TestBacklog_ItsMemoryIsGivenBack` failed without either part, with 3,096 and 522 KB left.

## Cost

A queue's array doubles, so the longest takes 12.6 MB for a while, where it took about 6.

## A first try that cost too much

It let go of the array whenever a backlog was over, which on a starved node is after each block. And a queue that never emptied moved through one array after another, as it always had.
On 2,000 real nodes, the first touch of fresh pages was then 12% of a node's CPU, and we put about a third of that down to queues and batches.
`TestBacklog_OneThatComesWithEachBlockTakesNoFreshMemory` failed with it: a vote took 548 bytes, against 319 without pauses.
