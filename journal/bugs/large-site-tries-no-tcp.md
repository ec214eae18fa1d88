# A site with most of the nodes lost UDP and tried no TCP

**Found by** a tester (a model), on real nodes, while it tried to break a fix.

## How it showed

Nine of thirteen nodes lost UDP at their edge, which let TCP calls out and none in. They sent no SYN, got no block from outside, and stayed ready.

## Cause

A node tries TCP while [half of its peers are silent](site-without-udp-tries-no-tcp.md). Only the four outside were in that state, and their calls were dropped.

## Fix

A bootstrap node that falls silent as a contact is dialed at once, and such a dial tries both transports.

## Test

A case of `TestASiteThatLosesUDPGoesOnOverTCP`, which failed in two runs of three before. The tester's script passes, with 36 calls.

## Cost

One dial from each node that has a bootstrap node as a contact, when that falls silent. If no node of the site has, the site waits for its next visit, which each node makes every ten minutes.
