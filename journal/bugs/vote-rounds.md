# Votes cast in rounds were lost at a downlink that had room

**Found by** the stress tester (a model).

## How it showed

3,000 votes of 1 KB in one round each second, 28 Mbit/s, and a node with 50 Mbit/s. It lacked 3.6 to 10% of them, counted a part, and had no note.

## Cause

A relay compared the rate of the last 200 ms with the member's downlink, and dropped the excess. The member fetched nothing for the same reason. The count of losses was capped at 1,572 a slot, less than one round.

## Fix

Both go by the mean of about 3 s. A relay paces a burst to each member's downlink (`downlinks.go`), and paces its answers too. The count of losses is bounded over time. A node that misses over 1% has the note `votes_missed`.

## Test

`TestRoundsOfVotesReachANodeWhoseDownlinkHasRoomForThem`, `TestAllOfABurstThatNeverCameIsCounted`, and the case `vote-rounds`.

## Other options, and wrong guesses

Pacing the push alone left 33 of 24,000 votes lost behind a queue of 64 KB, and a smaller burst made that 209. The answers in recovery came at the sender's speed and overflowed the queue.

## Cost

The end of a round reaches a slow member up to 2 s after the others. In `vote-storm` at 300 nodes, the paced push left the p95 at 0.44 s.
