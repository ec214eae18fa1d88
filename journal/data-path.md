# A data path that uses four cores

Models wrote and measured this. Of its fifteen patches, the one that was not merged is in [alternatives/data-path-2](alternatives/data-path-2).
[relay-profile](relay-profile.md) has the problem, the method and the roofline. The aim was 2.5 times a relay's rate (twice with 128 KB), at 0.6 of its CPU for a megabyte.

**The rate is met with 128 KB, nearly met with 1.5 MB, and missed with 16 MiB. The CPU is missed everywhere.**

## The result

Three runs of 3 s in turn with `977975b4`, on an idle virtual machine, with every block read back. Its AMD EPYC has VAES and **no AVX-512**, so neither `sha16` nor `gfni` ran. "CPU" is ms for each MB.

| block | MB/s: release | patched | ratio of medians | relay's CPU: release | patched | ratio |
| --- | --- | --- | --- | --- | --- | --- |
| 128 KB | 43, 45, 42 | 103, 99, 96 | 2.3 | 26.4, 24.7, 26.3 | 19.0, 19.9, 20.3 | 0.76 |
| 1.5 MB | 100, 72, 87 | 197, 213, 228 | 2.45 | 11.4, 14.0, 13.0 | 11.4, 10.8, 10.2 | 0.83 |
| 16 MiB | 100, 92, 87 | 178, 183, 175 | 1.9 | 10.9, 11.8, 13.0 | 10.5, 10.6, 10.5 | 0.89 |

Producers and leaves save nothing: their medians are 0.93 to 1.07 of the release's. With 128 KB the p99 fell from about 240 ms to 106.

## Each change

Two runs of 2 s at 1.5 MB, in one order and then in the other. **Each row includes those above it**, and none was measured alone on main. Differences under a tenth are noise.

| patch | change | MB/s | relay's CPU |
| --- | --- | --- | --- |
| | `1e155704` | 68, 77 | 12.8, 13.0 |
| 1 to 3 | Shreds are coded by hand, a run is one vector, and a stripe leaves the core as one run. | 99, 90 | 11.6, 12.4 |
| 4 | The manifests of joined stripes go first, so their shreds are one packet. | 109, 101 | 10.6, 11.4 |
| 5 | Under load a second goroutine seals and sends. | 109, **27** | 10.9, 12.0 |
| 6 | AES-GCM with VAES. Alone it seals a shred in 297 ns, against 463. | 109, 95 | 11.1, 11.3 |
| 7 to 9 | Less repeated work; sending and jobs go on between the reads of a long turn. | **43, 43** | 11.8, 13.4 |
| 10 | Several goroutines open and hash a large read. | **62, 18** | 11.4, 13.2 |
| 11 | On one site, a producer's blocks share one window of handoffs. | 132, 140 | 12.0, 11.3 |
| 12 | 4 MiB share a sync. | 137, 144 | 11.4, 11.0 |
| 13 | The push stays lean while all data arrives: 3.55 bytes sent for each saved, against 4.0. | 160, 153 | 10.0, 10.4 |
| 14 | Threads under load give up the timer slack. | 178, 201 | 12.3, 11.4 |
| | the roofline, on Ice Lake with AVX-512 | | 4.8 |

**Patches 5, 9 and 10 must not land without 11.** Without it the rate collapses, so move 11 ahead of them. Patch 15 has tests.

## How the bottleneck moved

1. With a sender the event loop used 0.6 of a core, and the rate hardly rose. The link was a wrong guess, since trains measured 8 Gbit/s, and a store in memory was no faster.
2. The relay lagged by 30 ms. A turn read 4,096 datagrams before it sent anything, so the two goroutines took turns. Patch 9 ends that.
3. Each block had its own window of 3 MB, so the relay's socket overflowed, and reroutes and pulls followed. With 20 blocks in flight the rate was 14 MB/s. With patches up to 13 it is 162, and the socket drops nothing.
4. The profile then showed the owner opening nearly every read alone. Go's runtime naps for 3 µs before it takes a goroutine that was just woken, and **the daemon's timer slack makes that nap a millisecond**. That probably also held back the earlier reader and second sender.

A reader that owns the socket was not built again. The owner reads, shares out the arithmetic and waits for it, so keys need no lock and a small read wakes nobody.

## What remains

A relay's 10.7 at 1.5 MB before patch 14, by its profile:

| work | CPU | roofline |
| --- | --- | --- |
| sending: system calls, which on loopback include the delivery | 1.6 | 0.94 |
| sealing and opening, with the copy of each shred | 2.3 | 1.8 |
| SHA-256 | 1.4 | 1.4 |
| the disk | 1.3 | 0.46 |
| receiving: system calls | 0.3 | 0.12 |
| protocol code and the runtime | 3.8 | 0 |

- The receiving side still takes one shred at a time, through the session, the estimator and the assembly. Only sending has the stripe as its unit.
- VAES gained less than its arithmetic allows, and nothing that these runs can show. It makes separate passes for the stream, the XOR, the hash and the copy. It is our own cryptography, so fuse those or drop patch 6.
- At 213 MB/s the relay sends 6 Gbit/s, and trains measure 6.7 to 8.6. So the estimate is the next limit. Trains are still sealed by the owner.
- Patch 11 holds only on one site. A window for wide networks, and 429 under overload, are not built.

## Tests

- Short tests passed at the end of the series in the root, `driver`, `udp`, `daemon`, `wire`, `shred`, `vaes`, `mesh`, `session`, `uplink`, `assembly`, `striped` and `chain`. Those of the rest of `mesh` and `bulk` passed before patch 14. The patches were not tested one by one.
- `driver`, `session` and `vaes` pass with the race detector, and so did one run of the benchmark each with 1.5 MB and 128 KB.
- Patches 11 to 13 move the simulator's seeds. In the short fault suite two marks of known bugs then fail: seed 3094f is no longer late, which may be only timing, and `TestANodeWithSlowSyncsKeepsUpWithAHeavyLoad` passes. Neither was traced, nor compared with main.
- Patch 13 reverses one case of `TestAWholePushStaysWideWhileRelaysQueueOrLag`, and needs a second reader. So does patch 6.
- Patches 9, 11, 12 and 14 have no test of their own. The fix that has the driver write at exactly 256 datagrams came after the measurements.
- **Not run:** a sweep, the scenarios' latencies, a network of mixed releases, faults on real nodes, ten minutes of overload, votes under load, and an idle node's cost. A thread that has been under load keeps its short slack.
- The lab's tap wraps the cipher, so its nodes take neither runs nor opening ahead. The simulator's costs and the docs are unchanged.
