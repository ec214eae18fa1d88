# Peers that had pruned a number counted as holders of its sibling (open)

**Found by** CI, in seed 156 of `TestDeliveryThroughHeaderSwitches`, once the timing of starts had moved. `dfdd41a6` has the same rule.

**How it showed.** A node on an empty disk had taken the history from number 1, from a peer on an old disk. The others had pruned up to 30. It then heard of a sibling of 11, which one peer had.
For 3 s it asked another for that block's age, in vain, and for 1.5 s of those it was unready.

**Cause.** A peer counted as a long holder of an awaited sibling if its head showed other forks than the node's. So did every peer that had pruned a fork which the node still held. Six of eight had.

**Proposed fix.** With [a patch of one line](../alternatives/pruned-peers-hold-no-sibling.patch), a peer whose history begins above the sibling counts only if it has offered that block.
The test, the package and delivery seeds 130 to 229 pass with it, but for [seed 200](gap-for-a-damaged-block-that-was-read.md). It is not applied: it changes when such a node polls, and the other sweeps have not run with it.

**Its cost.** A peer that keeps the sibling below a hole in its history would count only once it has offered it. No message or format changes.

**Test.** `TestSibling_PeersThatHavePrunedItsNumberMakeNoNodeBehind` is marked, and the seed is in `openDeliveries`. Peers that begin at a checkpoint did not show it: they fetch down to a fork inside the window.
