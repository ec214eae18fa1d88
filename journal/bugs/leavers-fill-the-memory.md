# Partly open: one restart after a large scale-down hung

**Found by** a tester (a model), on real nodes, while it tried to break a fix.

## How it showed

200 nodes shrank to four in one public /24. A restarted one stayed at `no_quorum` beside three ready peers.

## Cause

Peers of one subnet count once, unless they are remembered. Nodes that had left filled all 64 places of the memory. A peer that counted by key also used up its subnet, so the count depended on the order of the rows.

## Fix

Bootstrap nodes count by key, remembered or not, and use up no subnet.

With fewer than two other bootstrap nodes among those that stay, it is open. Left to try: forget a peer that has left cleanly as soon as a live one needs its place.

## Test

`TestScaleDown_BootstrapNodesCountThoughLeaversFillTheMemory`, which failed before. `TestScaleDown_OtherPeersCountThoughLeaversFillTheMemory` is expected to fail. The tester's script passes.

## Cost

None known.
