# Reordered datagrams cut a sound downlink to 1 Mbit/s

**Found by** an independent tester (a model), on real nodes.

**How it showed.** On lossless links of 100 Mbit/s with up to 5 ms of jitter, every node's `down_mbit` fell to about 1 at times. Blocks took up to 4.6 s.

**Cause.** The downlink's gauge took each gap in a sender's counters for loss, and never took that back when the datagram came. Reports to senders already did.

**Fix.** Each datagram that comes late excuses one later gap, and 12% of another, so that chance loss does not use the allowance up. The tester's script then shows no cut, and blocks take 0.4 s.

**Test.** `TestReorderingDoesNotLimitTheDownlink` failed without the fix.

**Cost.** After reordering, up to 512 real losses go unseen by that gauge. Senders' gauges and trains still see them. The first reordered burst can still set a short limit.
