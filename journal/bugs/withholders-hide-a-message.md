# Subscribers that reject or lie hid a message from the others

**Found by** an independent tester (a model).

## How it showed

Eight sound subscribers among 200 that rejected all missed a third of the messages. Among 40 liars they missed a tenth, and among 200 most.

## Cause

A node learnt of a rejection only by 2 s of silence, so it tried 23 peers in a message's 10 s. A liar gives no sign at all.

## Fix

For rejections: a new link's first report is Failing if the judge rejects what it offers, so the sender [moves on at once](too-few-dead-judges-are-tried.md).
In three runs in virtual time, 42 of 42 deliveries were made each time, where 37, 34 and 16 had been.

**Still open for liars.** One that declines a message and says Passing sends the same bytes as a sound peer that has it, so no rule about a link can tell them apart.
Only trying every subscriber for every message would be sure. [The scout](../topics.md#neighbours-that-look-like-a-quiet-topic) was the attempt, and has the figures.

A scout that moved every 125 ms, among all that a search had found, passed the test's 40 liars in three runs of three. But a quiet node with 16 topics then made 5,070 dials a minute, where 180 are allowed. It was dropped.
It also only moves the limit. If a poster can try k peers while a message is offered, and n liars act towards it as a sound peer does, it reaches the one sound subscriber with a chance of at most k/(n+1).

## Test

`TestASubscriberLooksPastDozensThatWithholdAll`, whose case `lie` is expected to fail.

## Cost

On a topic where nothing else is accepted, a post that all reject comes to up to 256 judges, where it came to 23. That uses up its poster's burst of dials, which takes eight minutes to come back in full.
