# The surplus of a push waited in many connections

**Found by** a model, in the [simulator](../simulated-tcp.md). The old model had shown a part of it.

## How it showed

A member on TCP with 5.3 Mbit/s down, beside a chain of 4 Mbit/s, had blocks after up to 8.7 s. With 5 Mbit/s they took 13.7 s, and 2.8 s on UDP.

## Cause

Each of nine senders could queue 64 KiB for it, however little its connection took. That is a second of the link, and a Done cannot withdraw it.
So 1,530 shreds came for a block of 1,303, and the link was full. On UDP the link drops that surplus.

## Fix

The least room is 16 KiB. A connection that takes more gets more within a few milliseconds.

| least room | p99 at 5 Mbit/s | at 5.3 | of a producer on 100 Mbit/s |
| --- | --- | --- | --- |
| 64 KiB | 13.7 s | 8.7 s | 0.28 s |
| 16 KiB (kept) | 4.8 s | 3.0 s | 0.28 s |
| 8 KiB | 6.6 s | 2.9 s | 0.38 s |

## Test

`TestANodeOnTCPKeepsUpWithNoRatesConfigured` has the case, which failed before. Eight acceptance scripts of TCP pass.

## Cost

None in the simulator. In one real pair at 80 ms, a producer on 100 Mbit/s had a median of 2.3 s against 1.8 s, and the same slowest block.

## What is left

A stripe or two in each connection still come, which is an eighth of a block. Where the chain took over 90% of the link, the node fell behind until it
[stopped asking twice](pull-on-tcp-is-asked-twice.md). From 4.5 to 5.1 Mbit/s its blocks now take up to 5.5 to 8.6 s. No run had the node unready without need, as the old model did.
