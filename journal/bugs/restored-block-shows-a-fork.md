# A lost block that was signed again was taken for a fork

**Found by** 7,500 fresh schedules at `0f7feb3c`, in 181000294.

## How it showed

A reader had blocks 1 to 148 of a key that never forked. Its node, the producer, came back on an old disk, and fetched all up to 104 but 98, 100 and 101.
The reader then got a `conflict` and a `possible` repeat for each of 97 to 104 that the node held.

## Cause

The node could not link those blocks to the reader's position, so it held them back. That wait ends 10 s after the key publishes one of them, since that shows a fork.
The producer signed the lost block 98 again with its own bytes, which gives it the age of a new block.
The rule already left out such blocks, but only while the key had a header beyond a hole above *all* the blocks that wait. Here the holes were between them.

## Fix

A block is no younger than its descendants. So a fresh block shows no fork if an older one names it as its parent, or is the next that the node holds beyond a hole. The same goes for the fresh ancestors of such a block.
A fresh block above all older ones, or below an older one of another branch, counts as before.

**Tests.** `TestALostBlockThatIsSignedAgainShowsNoFork` fails without the fix, and so does the schedule. `TestANewBlockShowsAForkThoughOthersAreHeldAboveItOrSignedAgainBelow` pins what must not change.

## Cost

A key that truly forks below a hole, while its node holds older blocks above that hole, has its blocks held back until the hole is filled, until it publishes above those, or for 15 minutes.
It goes on above its highest number once it knows of them. The loop runs only while blocks are held back.

## What is left

A key that signs lost blocks again *above* every header that the node has looks just like a fork. If it takes over 10 s to reach the reader's position, they come again, marked.
That is a stated cause of repeats: the node lacks the reader's branch.
