# A member whose only peers were behind NAT lost its votes untold

**Found by** a tester (a model), with the acceptance script `member-among-nat-peers-loses-its-votes-untold`. `dfdd41a6` has it too.

**How it showed.** A member lost its route to the holders, and kept four narrow peers behind NAT. It accepted 500 casts, of which none reached a holder, and had no note. Two such members lost votes both ways with no report.

**Cause.** Only a reachable peer could be a [bridge](../votes-bridges.md), and only such peers' anchors showed a node that it was cut off.

**Fix.** A peer behind NAT counts for both, if no reachable one names an anchor that the node misses. It gets no pushes from the member, but their polls fetch both ways.

**Cost.** Votes over such a bridge come at the pace of polls, and a home link carries all votes meanwhile, if it has the room. A peer behind NAT that runs `dfdd41a6` is no bridge, so the member then refuses casts.

**Test.** `TestBridge_CanBeBehindNAT` failed before.
