# A peer could forge the proof that a node is reachable

**Found by** a reviewer (a model), by reading.

## How it showed

In the overlay's test network, one datagram from a peer made a node behind NAT count itself as reachable.

## Cause

The node believed a dial-back that said it came from a new port, though it had come through the session's own mapping. And a Challenge opened the NAT to an address that still counted as a stranger's.

## Fix

The node goes by where it has sent. A port is new only if it has had no dealings with it, and a Challenge counts as dealings.
The two simulated networks gave such dial-backs the sender's own port, and now give them another.

## Test

`TestADialBackThroughASessionsMappingIsFromNoNewPort` and `TestADialBackThroughAChallengesMappingIsFromNoStranger` failed before.

## Other options, and what is left

A signature or a nonce would not help, since the liar is the peer that was asked. A mapping that the node cannot know of still lets a liar in: one from its last run, or one that a NAT keeps for over three minutes on incoming packets alone.

## Cost

A public address takes two bits of the filter, so twice as many strangers are mistaken for known: 6% with 1,000 recent addresses, by calculation.

## A mapping of the last run

`TestADialBackThroughTheLastRunsMappingIsNoProof` is expected to fail. We built a rule by which a dial-back from a new port counts for nothing in the first 45 s after a restart, unless the node has other grounds to claim Reachable ([the patch](../alternatives/no-proof-just-after-a-restart.patch)).
It failed `TestANodeGetsProofThoughNoStrangerIsLeft`: a reachable node with one peer gets the same datagrams, and would need one answer too many at its next start.
