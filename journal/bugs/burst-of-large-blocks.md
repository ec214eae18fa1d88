# A burst of large blocks was accepted, and took half a minute

**Found by** an independent tester (a model), on real processes.

## How it showed

A producer on 1 Gbit/s published blocks of 8 MiB with `wait=0` to nodes on 50 Mbit/s. Over 120 MiB were in flight, and blocks took 26 to 32 s. With 50 Mbit/s at the producer instead, ten blocks waited there, and the last took 20 s.

## Cause

The window limited only once a block was late, and by then a fast uplink had taken the burst. It opened after a second without receipts, which one large block causes by itself.
The test of the uplink counted only what was queued there, and the push keeps most of a block outside it.

## Fix

`window/ceiling.go` measures the rate of arrivals as BBR does, and keeps it for a minute. The bytes in flight, with the draft's own, must arrive within 5 s at that rate, or at 20 Mbit/s if that is more.
Silence lets blocks through singly, and opens the window only after 10 s. Stripes that wait outside the uplink count as queued, unless they are spare.

| acceptance script, the slowest block | before | after |
| --- | --- | --- |
| `window-lets-a-burst-of-large-blocks-through` | 26 to 32 s | 6.0 s, and 4.1 s with the first version |
| `producer-outruns-its-own-uplink` | 19 to 20 s | 2.7 s |

A first version presumed only 4 MiB, and let nothing through for 5 s of silence. That held back a producer in a partition, and ten tests of the chain found it.
Two others built their histories in one burst of 20 or 30 MB on a network of 3 MB/s, and expected no publish to wait. They now publish the same blocks a few at a time.

## Test

`BurstsOfLargeBlocksArriveInTime`, `SmallBlocksPassBesideAnUnmeasuredWideOne` and `StripesOutsideTheUplinkCountAsUnqueued`.

## Cost

After an idle minute, or after small blocks only, a burst of over 12.5 MiB waits for its first receipts. A producer that gets no receipts may be slowed for 10 s.
A node with one contact, such as a validator with one sentry, still has only the test of its uplink.

| simulated, one run each, with the first version | p50 and p95 before, s | after |
| --- | --- | --- |
| `wide-chain`, 60 nodes | 0.50, 0.68 | 0.50, 0.68 |
| `wide-chain`, 8 nodes and one producer | 0.43, 0.53 | 0.44, 0.54 |
| `fast-chain`, 100 nodes | 0.27, 0.38 | 0.27, 0.36 |
| `big-blocks`, 60 nodes | 0.66, 2.42 | 0.66, 2.37 |
| `surge` | 0.86, 3.35 | 0.94, 3.25 |
