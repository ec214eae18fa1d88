# Nodes never met through a bootstrap node that was listed by both families

**Found by** a tester (a model), on real processes.

## How it showed

With no fault, each dual-stack node had the bootstrap node as its only contact, and most publishes stayed pending.

## Cause

A node that is alone dialed each bootstrap address that had no session. A handshake from another subnet ends the session, so the two addresses took turns.
The test of that fix showed a second cause: two nodes that dialed each other at once in different families each kept the other's handshake, and reset each other for good.

## Fix

An address is not dialed while its node has a live session at another listed one. Of two handshakes that cross in different subnets, both ends keep the one that the lower key began.

## Test

`TestNodesMeetThroughASeedThatIsListedByBothFamilies`, which fails without either part, and the tester's two scripts.

## Cost

A peer that changes its subnet within 1 s of being dialed may wait that second.
