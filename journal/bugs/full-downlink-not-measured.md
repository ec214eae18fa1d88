# A downlink that fell far below the rate of the votes was never measured again

**Found by** the fixer of votes (a model), while mending recovered-downlink-starved.

## How it showed

A downlink fell from 1,000 to 1 Mbit/s while votes kept its queue full. The node went on claiming 1,000, so peers went on pushing at the old rate.

## Cause

Only trains move an estimate. Next to nothing of a train gets into a full queue, and one with under four datagrams was ignored.

## Fix

Such a train shows that the peer did send, and that the queue was full. What else arrived since it was asked for then bounds the link. It still takes three peers' trains to lower an estimate.

## Test

`TestAFallIsFollowedThoughTheDownlinksQueueStaysFull`, now on two rates and five seeds, and with a lower bound too. On eight real nodes the old code found such a fall too, within 9 to 12 s, when enough of some trains got in. The new code took 9 s with a queue that counts bytes, and 15 s with one that counts packets, in one run each. So only the test shows the gain.

## Other options, and wrong guesses

A train of which nothing at all comes still says nothing, since peers decline in silence.

## Cost

None.
