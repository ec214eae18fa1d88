# A producer's only peer holds it back (open)

**Found by** a model, when [header version 3 became the default](../header-version-3-by-default.md#cost).

**How it shows.** One of three nodes is cut off, and the producer's other peer has 5 Mbit/s for a chain of 24. In about one run of five, publishes wait for 6 s or more.

**Cause.** Two peers are asked for receipts, so the window takes them for a sample of the network, and the one that answers clocks it.

**The attempt.** [`window-without-silent-peers.patch`](../alternatives/window-without-silent-peers.patch) counts only the peers that answer. With it 11 of 12 seeds pass.
The twelfth is held by the rule that a late block counts against the uplink. A short hold also fails `AProducerWhoseOnlyPeerIsSlowIsNotThrottled`, which passes today.

It was not taken. That rule is what keeps [a slow producer's](../late-arrivals.md) own blocks in time, and with one peer a node cannot tell its uplink from that peer's downlink.
And the blocks that it would let through reach nobody in time, so the caller had better wait.

**Test.** `AProducerWhoseOnlyPeerIsSlowIsNeverHeldBack` is expected to fail.
