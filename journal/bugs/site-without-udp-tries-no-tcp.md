# A site that lost UDP never tried TCP

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

Nine nodes behind an edge that dropped UDP stayed ready for minutes, with no blocks. Two were enough after an outage of 25 s.

## Cause

TCP was tried only by a deserted node, and they still heard each other. Lost addresses get one Hello a dial, and TCP comes with the second.

## Fix

While half of a node's dialable peers are silent or were lost in the last ten minutes, it dials up to three of them a second by both transports. Of the two sides of such a cut, one always has half, but [it may be the side that cannot call](large-site-tries-no-tcp.md). Calling every lost address by TCP would add SYNs to ordinary churn.

## Test

`TestASiteThatLosesUDPGoesOnOverTCP`. Its site of two failed before; its site of ten passed, and only the acceptance script showed that size.

## Cost

After half of a network has left, the others send three more Hellos and up to two SYNs a second, for ten minutes. The move still takes as long as finding that the peers are silent.
