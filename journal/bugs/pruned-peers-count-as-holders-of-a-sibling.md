# Peers that had pruned a number counted as holders of its sibling

**Found by** CI, in seed 156 of `TestDeliveryThroughHeaderSwitches`, once the timing of starts had moved. `dfdd41a6` has the same rule.

**How it showed.** A node on an empty disk had taken the history from number 1, from a peer on an old disk. The others had pruned up to 30. It then heard of a sibling of 11, which one peer had.
For 3 s it asked another for that block's age, in vain, and for 1.5 s of those it was unready.

**Cause.** A peer counted as a long holder of an awaited sibling if its head showed other forks than the node's. So did every peer that had pruned a fork which the node still held. Six of eight had.

**Fix.** A peer whose history begins above the sibling counts only if it has offered that block.

**Cost.** A peer that keeps the sibling below a hole in its history counts only once it has offered it. No message or format changes.

**Test.** `TestSibling_PeersThatHavePrunedItsNumberMakeNoNodeBehind` was marked. The seed passes with no excuse. Peers that begin at a checkpoint did not show it: they fetch down to a fork inside the window.
