# A repost could not cross relays that had taken the message

**Found by** an independent tester (a model).

## How it showed

By reading: the manual says to post again for a node that was away, but for two minutes the poster's neighbours declined it.

## Cause

A node offers a message for 10 s, and remembers it for two minutes.

## Fix

A Repost frame has a node that accepted the message fetch and offer it again. Its judge and readers are not asked, since equal bytes are taken once.
So any peer could replay a topic's last two minutes, and each node limits that to 64 KiB a second. A count of hops ends each repost.

## Test

`TestARepostCrossesRelaysThatHaveTakenItAndThenEnds`, and `TestAPeerCanHaveLittleRepostedAndNothingThatWasNotAccepted` for the bounds.

## Other options

Taking any late offer for a repost needs no frame, but messages would circle for good.

## Cost

A repost travels again. A node that only posts sends 11 more bytes with each offer. Reposts beyond that rate, or through `f7e2ce67`, still stop.

With this and the other fixes to topics and streams of its time, one run each of `go run ./bench/topics -nodes 16` on four cores gave a p95 of 0.62 s, an upload of 1.26 and 121 more sends.
Before them, at `a2e991a8`, it gave 0.68 s, 1.25 and 119. Every message came.
