# A relay in a healthy network took itself to be cut off

**Found by** the long tests of the push.

## How it showed

Among 300 nodes with no parity and no repair, 49 of 5,980 deliveries were missed, and `drop_upload_bound` was 50.

## Cause

A relay [stops its last hop](lone-relay-pushes-into-partition.md) if it has seen too few other relays to keep the mean. That rule had two errors.

1. It counted only peers that had pushed to the node. One relay had 7 of those, and was the producer, which had handed off 43 stripes. In ten cases from other seeds, 1 to 4 peers had pushed, and 30 or more had pushed or acked.
2. It took each member's copy for a whole block size, which is at least 64 KB. A block of 17 KB needs few relays, and has too few stripes to show many.

## Fix

A delegate that acks counts as a relay, and a small block's copy counts as what it costs.

## Test

`TestARelayThatIsNotCutOffPushesLateStripesToEveryMember` has a case for each. `TestWithNoParityAndNoRepairEveryNodeGetsEachStripeOnce/300` is no longer marked as a known bug.

## Other options, and wrong guesses

The counter's name suggested that relays had reached their own bound. None had.
My first fix counted a small block's payload at every beta. Above beta 1 the bytes on the wire count, and schedule 2243 was over the mean again, at 5.36 for 5.

## Cost

None that was measured.
