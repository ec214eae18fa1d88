# What a relay spends on a byte

This was the starting point for [making a node use its cores](data-path.md). All of it was measured by models, at `977975b4`.

## The method

    go run ./bench/throughput -sizes 131072,1500000,16777216 -rounds 3 -profiles . OLD NEW

A firewall leaves one relay between a producer and three leaves, on loopback. The producer and the relay have four cores each. Every block is read back from every node and compared.
On loopback a sender also pays for the delivery. "CPU" is milliseconds for each megabyte of blocks.

## Today

Single runs of 4 s on an idle virtual machine with AMD EPYC cores, while the profiler ran.

| block | MB/s | CPU of the producer | relay | leaf |
| --- | --- | --- | --- | --- |
| 128 KB | 46 | 16.1 | 24.4 | 10.1 |
| 1.5 MB, the first run after the machine's start | 27 | 12.1 | 16.4 | 10.6 |
| 1.5 MB, the second | 79 | 14.5 | 17.0 | 10.8 |
| 1.5 MB, the third and fourth | 97, 81 | 10.2 | 12.0, 12.8 | 7.4, 7.1 |
| 16 MiB | 84 | 10.5 | 13.5 | 7.6 |

In the second run a quarter of the relay's time was the kernel's `write` to the page cache, against 8% at 16 MiB later on. The likely cause is memory that the virtual machine touches for the first time. So warm a machine up before comparing builds.

Shares of the relay's profile, in percent:

| | 128 KB | 16 MiB |
| --- | --- | --- |
| the event loop, in all | 89 | 77 |
| sending: system calls, sealing, and the scheduler | 52 | 45 |
| of that, system calls | 23 | 14 |
| of that, sealing | 13 | 18 |
| receiving: opening, hashing, and the push's decisions | 33 | 29 |
| of that, checking shreds | 15 | 13 |
| workers, mostly the disk | 6 | 17 |

At 128 KB the relay's cost doubles, and system calls alone take 5.5 ms a megabyte, against 1.9. Manifests and the pacing of leaves show up only there.
At 1.5 MB a producer spends 27% in SHA-256 and 14% in the erasure code. A leaf spends 26% in decoding, 18% in SHA-256 and 14% in opening datagrams.

**The vector code did not run on that machine.** The profile has the standard library's SHA-256 under `sha16.Sum`, and the library's erasure code. So a gain that needs AVX-512 or GFNI will be missed on such processors, and each figure should say which code ran.

## The roofline

From earlier prototypes, on Ice Lake.

| work | CPU |
| --- | --- |
| AES-GCM, each way | 0.41 |
| SHA-256 of the body; of shreds, sixteen at once | 0.97; 0.39 |
| encoding 1.5 MB threefold; 1.5-fold; decoding | 1.71; 0.59; 0.82 |
| the same for 16 MiB | 2.88; 1.36; 1.80 |
| sending; receiving, with GSO and GRO | 0.29; 0.11 |
| the same without | 2.64; 0.70 |
| writing and syncing; direct | 0.46; 0.13 |
| a copy | 0.08 |

For 1.5 MB and a push of 1.08 copies that sums to **5.3 for a producer, 4.8 for a relay of three copies, and 3.4 for a leaf**.

## What the prototypes gained, each by itself

Medians of three runs in turn at 1.5 MB on Ice Lake, as ratios to the release. The relay had two cores and the others shared four, which caps the rates.

| change | rate | CPU: producer, relay, leaf | verdict |
| --- | --- | --- | --- |
| Hold drafts at 6 MiB unconfirmed | 1.8 under overload | | Wanted, but a constant would cap a wide network. |
| A stripe leaves as one run | 1.19 | 1.00, 0.92, 0.99 | Wanted. |
| And a goroutine seals and sends | 1.24 | 1.01, 0.92, 0.98 | Wanted. The loop falls to 46%. A second sender added nothing. |
| And one reads, opens and hashes | 1.09 | 0.87, 0.96, 0.94 | The loop falls to 33%, with no gain in rate there. |
| Stay lean while all data arrives | 1.14 | 0.91, 0.89, 0.92 | Wanted: 12% fewer bytes. |
| Free full segments' page cache | 1.09 | 1.02, 1.04, 1.01 | Noise. |
| Reuse more bodies | 1.15 | 0.97, 0.96, 0.95 | Noise. |
| Half a block of parity | 1.18 | 0.74, 0.93, 0.95 | It changes the wire. |
| No hash of the body at receivers | 1.01 | 0.96, 0.94, 0.84 | The root would have to become the block's identity. |
| Shreds of 1,408 bytes | 1.15 | 0.99, 0.98, 0.96 | Not worth a change of the wire. |
| An MTU of 9,000 | 1.34 | 0.79, 0.72, 0.81 | Only within a site. |
| Shreds in clear | 1.42 | 0.81, 0.72, 0.78 | Rejected: a false shred would no longer convict its sender. |
| Direct writes | 1.06 | 1.00, 1.06, 1.04 | Failed. |

With cores of their own, the changes that keep the wire took the rate together from 52, 96 and 86 MB/s to 54, 152 and 117, for the three sizes. The relay's CPU went from 23, 12.9 and 13.6 to 31, 11.7 and 10.4.
So they use more cores, and save little. Their code is in [alternatives/data-path](alternatives/data-path), and applies to `977975b4` in the order of its numbers.

Past saturation the release's rate falls to a third. Trains measure a link that no loop sustains, so sockets overflow. Lag makes members ask for the wide push though all data arrives. And blocks beyond the flights' memory are pulled.
