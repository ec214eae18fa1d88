# A node on TCP got no block on a path of 1,400 bytes

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

With ICMP filtered, handshakes passed and full segments vanished. The node was ready, and had 0 of 30 blocks.

## Cause

TCP took its segment size from the interface, while UDP keeps to 1,280 bytes.

## Fix

`TCP_MAXSEG` is 1,220 on calls and on the listener.

## Test

`TestSegmentsAreNoLargerThanDatagrams`, which failed before. The acceptance script has 30 of 30.

## Cost

On a path of 1,500 bytes, a fifth more packets and 0.7% more bytes.
