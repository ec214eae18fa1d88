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

Two ends that had both lost their disks still gave a false proof (schedules 32503a and 75000005h). So a claim of Reachable is no longer proof by itself: a dial-back from a new port
must have come too, or a stranger after the node's first 45 s. Only then does the node write its own address to its `peers` file, which was a second way to count itself that the first attempt missed.

## Test

`TestANodeBehindNATNeverCountsItself` (seven schedules), `TestAStrangersCallIsNoProofWhileAnEarlierRunsMappingsMayLast`, `TestAHomeIsToldOfItsLastRunAfterItsSessionHasEnded`, `TestOnlyAReachableNodeCountsItself`, `TestACallThroughTheMappingOfAnEarlierRunIsNoProof` and `TestTheNodesOfASmallNetworkProveThatTheyAreReachable`.

## Other options, and wrong guesses

Comparing the socket's address with the one that peers see would tell most homes apart, but not one behind a firewall, which is what the lab's NAT is.

A false proof is still possible if the NAT also filters by address alone, keeps an idle mapping for over 45 s, or no peer has had a dial-back from a new port. A store of an older release keeps its entry for up to an hour of running.

## Cost

A first join takes up to 0.3 s longer. See also [reachable-without-second-port](reachable-without-second-port.md).
