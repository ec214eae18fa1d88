# A block's path through a node

Figures are real, and are milliseconds of CPU for one `larkcast node` and one slot of 3 s, with a 1.5 MB block and no votes.
Twenty nodes share two Zen 5 cores of a virtual machine whose load average other work kept between 5 and 210. Builds use cgo, as the
`920cbc4` that they are compared with does. Two copies of one build, run at the same time, differ by up to 4%.

## The problem

A slot took 22 ms, and the target was 0.65 of that. The work on other issues had first raised it to about 1.05.
**The target is missed.** `bench/cpu.py` gives 0.81, 0.76 and 0.76 in three alternating pairs, and three runs of both builds at once gave 0.84, 0.74 and 0.86.
About 0.03 of the gain is from sending fewer small messages. With AVX-512 switched off those three runs gave 0.85, 0.85 and 0.89.

## What was kept

Each row is a share of `perf record` over both cores, since the whole moves by more than most rows do.

| change | before | after |
| --- | --- | --- |
| **A block's memory goes to a later block.** By itself, in three runs: 0.9, 1.4 and 2.4 less. | 345 page faults | 235 |
| **Sixteen shreds are hashed at once.** A shred is copied to its place, and checked with its neighbours before the turn ends. | 1.7 | 0.65 |
| **An erasure coder that fits the cache:** decoding | 2.05 | 1.15 |
| The same for encoding, in a loop, with the hashing. It is on every block's critical path. | 5.8 | 3.8 |
| **The runtime's monitor sleeps.** The owner woke it after each 10 ms of work in all, and now only without a rest between. A build with cgo gets timer slack from a C constructor. | 0.55 to 1.2 | 0.2 |
| In a network of under 64 nodes, each ping set a timer that made the list of remembered peers anew. Now only a newcomer does. | 0.3 to 0.6 | not seen |
| Timers of one period share a turn. The look at the bootstrap names is one of them. With the two rows above: | 205 thread switches | 130 |
| The checksum that spares streamed reads a hash is CRC-32, for which Go has AVX-512 code, and not CRC-32C. | 0.22 | under 0.13 |

Simulated `larkspur` at 500 nodes, three seeds, has a p95 of 0.394, 0.415 and 0.391 s before these changes, and moves by at most 1 ms with them.
The simulator still charges the old prices for encoding and rebuilding, which suit a processor without AVX-512.

### The erasure coder

The library decodes in 4.7 MB, and makes some twenty passes over it. That takes 0.8 ms in a loop. A node that has slept finds the memory cold, and its first
block has to fault it in. Narrower tiles inside the library did not help: 2.9 and 2.6 ms at 128 and 256 bytes, against 2.4, because each call of a kernel then does too little.
Huge pages for the memory gave 2.2.

So `shred/gfni` codes 128 bytes of every shred at a time, in 0.3 MB. It cuts the positions into spans of an eighth, so that each transform stays in the
first-level cache, and mixes the spans by constants. There is no recursion, and spans with nothing in them cost nothing. The code on the wire is the same, and tests compare both
directions with the library. A fault cannot pass for a block, because the body is hashed. The library still serves other processors, a beta below 3, and blocks under 72 KB.

Not decoding at all was the first idea: wait a moment for the last data shreds. But in about 170 arrivals a node got every data shred only once. It says Done as soon as it has enough.

A second reader went through the coder and its assembly, and found no fault. The review added tests against the library: the layouts of real blocks at each beta,
nine patterns of loss that leave spans empty or full, unaligned shreds with a check for stray writes, and four decodings at once.
With `-every-layout` they passed for each number of data shreds from 64 to 1,400, and a sample up to the largest block.
They catch five planted bugs of five. The earlier random test missed one, a decoder shared between calls.

### Reusing memory

A block took 1.9 MB of fresh or cleared memory at its first shred, on all the nodes of a machine at once. Its bytes are used by the flight, the saver, the cache of recent blocks and
every message in the uplink's queue, so no one of them can free it. An assembly now counts its holders. A Release that is left out costs nothing but the reuse. A Hold that is
left out would send wrong shreds, so a released assembly also serves nothing and refuses a Hold. The saver's hold ends only after the sync, so what goes to disk is safe by that alone.
The API reads from the store, and never sees this memory.

The cache keeps a block for 12 s, so the first five blocks still take fresh memory. With two bodies in turn there were 125 faults for 235, and no less CPU.
The simulator counts holders too but reuses nothing, since its messages travel by reference.

## The roofline

One profile of the result, which took 16.7 while the profiler ran:

| work | ms | what could go |
| --- | --- | --- |
| the kernel's sends and receives | 3.1 | about 0.7, by estimate, if a manifest could share a packet with its shreds |
| sleeping and waking, about 120 times | 2.3 | only by fewer datagrams |
| SHA-256 of the body; of the shreds | 1.0; 0.6 | nothing. The body's hash is one chain, and promise 1 needs it |
| AES-GCM | 1.5 | about 1.0, with VAES |
| erasure coding | 1.3 | about 0.4, which is cold memory |
| the write and its sync | 1.3 | about 0.7, with direct writes |
| page faults, allocation, the collector | 1.3 | about 0.5 |
| parsing, the protocol, the API | 4.3 | no part of it is over 0.5 |

Every step in the last column together gives about 13.4, or 0.65. A node with no blocks at all takes 4.1, against 5.4 before.

## What did not help, or was not built

| option | result |
| --- | --- |
| No cipher at all for full datagrams, as a bound on any faster one | 0.71 to 0.81 of `920cbc4` against 0.76 to 0.84. AES-GCM with VAES would be our own assembly that handles keys, which we do not want for 5%. |
| Profile-guided optimization | 17.5, 17.2, 18.0 and 17.4 against 17.9, 17.8, 16.5 and 17.3. |
| Huge pages for the bodies | 16.3, 16.9 and 17.1 against 16.2, 15.8 and 16.4. |
| Turns every 8 ms in a burst, not 2 | 16.5, 15.8 and 15.9 against the same three, with an eighth fewer switches. |
| One I/O vector for a run of datagrams, and resetting only the used headers of a read | 18.7, 16.4 and 18.7 against 18.9, 16.5 and 18.3. |
| Direct writes | Not built. Each application's read of a new block would go to the disk. |
| Padding a manifest to a shred's size, so that GSO joins them | Not built. It adds 3% to every upload. |
| Small groups over GF(2^8) | Not built. They lose "any *k* shreds", and the whole decoding is now less than their estimated gain. |
| Encoding a record once, and no `statfs` for each save | Neither shows in a profile. |

## Wrong guesses

- That page faults were the collector giving memory back. They were the heap growing to twice its live size, which took about ten blocks: the whole of a short run.
- That a wake-up could be made much cheaper. In a lab node with votes, sleeping and waking take 12 of 80 ms. The largest part is the kernel's switch, and our own calls are under a quarter.
- That builds which run at the same time see the same noise. Other work with a period of 3 s fell on one of them every time, until the slots were made 3.13 s.
