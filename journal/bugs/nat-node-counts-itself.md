# A node behind NAT counted itself in a majority

**Found by** the review of the checker (a model).

## How it showed

The checker let a node behind NAT count itself if its store listed it. Without that allowance 4 of 400 small schedules failed, with `ready_early` and `false_absence`.

## Cause

A node counted itself whenever it asked to be dialed, which in a small network it does without proof. And some proofs were false: a peer that called again after a restart
came in through the mapping that the node's last run had left, and its Hello passed for a stranger's.

## Fix

A node enters its own memory only with proof, or as a bootstrap node that no check has found behind NAT. A Hello is proof only if both ends hold each other for strangers, and neither knows that it has
just restarted. Dial-backs had that rule already.

That left a node with an empty disk, which does not know that it has restarted. Its peers told it so only while their old session lasted (schedule 31143a). They now do for 45 s longer, and it then takes its entry back.

Proof was scarce, since a joiner dialed its peers before their dial-backs came. It now holds its Finds for up to 0.3 s, and the oldest peer without proof is left to be called.
That was not enough: see [majority-without-proof-deadlock](majority-without-proof-deadlock.md). The checker's allowance is gone.

## Test

`TestANodeBehindNATNeverCountsItself` (five schedules), `TestAHomeIsToldOfItsLastRunAfterItsSessionHasEnded`, `TestOnlyAReachableNodeCountsItself`, `TestACallThroughTheMappingOfAnEarlierRunIsNoProof` and `TestTheNodesOfASmallNetworkProveThatTheyAreReachable`.

## Other options, and wrong guesses

Comparing the socket's address with the one that peers see would tell most homes apart, but not one behind a firewall, which is what the lab's NAT is.

A false proof is still possible if a node and its caller have both lost their disks within the life of a mapping and no peer that it meets has run all along, or if the caller is of an older release. Schedule 32503a shows the first, and is expected to fail. Not tried: taking only the dial-back from a new port as proof, which peers of an older release cannot give. A store of an older release keeps its entry for up to an hour of running.

## Cost

A first join takes up to 0.3 s longer.
