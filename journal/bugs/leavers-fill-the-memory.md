# One restart after a large scale-down hung

**Found by** a tester (a model), on real nodes, while it tried to break a fix.

## How it showed

200 nodes shrank to four in one public /24. A restarted one stayed at `no_quorum` beside three ready peers.

## Cause

Peers of one subnet count once, unless they are remembered. Nodes that had left filled all 64 places of the memory. A peer that counted by key also used up its subnet, so the count depended on the order of the rows.

## Fix

Bootstrap nodes count by key, remembered or not, and use up no subnet. The three nearest live peers always have a place in the memory, and get it at once.

## Other options

Neither was built.

- Giving every live peer the place of one that has left cleanly. A clean stop may be half of a restart. If 150 of 200 stop, the other 50 would soon be most of each other's memories, and could later start without the 150.
- Giving the three places only for peers that said they were stopping. A node forgets that at its restart, so its second restart would hang.

## Test

`TestScaleDown_BootstrapNodesCountThoughLeaversFillTheMemory` and `TestScaleDown_OtherPeersCountThoughLeaversFillTheMemory`, which failed before.
The second used to plant the memory in the store. It now lets 65 of 69 nodes leave, and restarts twice. The tester's script passes with 110 real nodes and one bootstrap node.
The planted memory is what `dfdd41a6` leaves behind, and still hangs: `TestScaleDown_AStoredMemoryOfOnlyLeaversNeedsNoOperator` is expected to fail.

## Cost

Up to three of the 33 answers that are most of a full memory can come from peers that were not among the 64 nearest.
