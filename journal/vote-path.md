# A vote's way through a node

**Problem.** With the [vector verifier](vector-verifier.md) a signature takes under 2 µs, and all else that a vote cost was then the larger
part: about 4 µs, where a bare loop over the same work takes 1. The aim for a whole `larkcast node` was 0.4 of `920cbc4`'s CPU at 500 votes
a second, and 0.2 at 5,000. **Both are missed.**

Figures are real unless marked, in ms of CPU for a node and a slot of 3 s. They are from `bench/cpu.py`: twenty nodes, of which ten vote
over HTTP, and a reader of every node's votes. The host was a 32-core Zen 5 machine that other work kept at a load of 25 to 300.
That made `920cbc4` up to a third dearer than on a quiet one, and moves a run by 3% or more even beside its rival.

## The result

Three alternating rounds of ten blocks. Every reader got every vote.

| votes a second | `920cbc4` | now | ratio (worst round) | aim |
| --- | --- | --- | --- | --- |
| 0 | 29 | 25 | 0.86 (0.89) | 0.65 |
| 500 | 85 | 52 | 0.60 (0.61) | 0.4 |
| 5,000 | 448 | 149 | 0.33 (0.33) | 0.2 |

The mean hides three kinds of node:

| | no votes | 500 | 5,000 |
| --- | --- | --- | --- |
| on cable or DSL, neither voting nor relaying | 17 to 19 | 30 to 32 | 79 to 86 |
| a voter on cable | 19 to 21 | 51 to 55 | 153 to 158 |
| a relay in the cloud | 33 to 35 | 62 to 67 | 174 to 285 |

Among twenty nodes a voter casts a tenth of all votes, and among a thousand far less. So casting weighs much more here than in a real network.

## Where the time is

The mean node at 5,000 a second, from `perf record`. Rows that are marked include the block's datagrams.

| | ms | |
| --- | --- | --- |
| verifying | 28 | 1.9 µs a vote |
| signing | 12 | 16 µs for each of a twentieth of the votes |
| sealing and sending, with the block | 19 | every vote is sent once for each node, and loopback charges its delivery to the sender |
| reading, opening and parsing, with the block | 10 | |
| ID, window, rate limit, memory | 16 | and 8 more for handoffs, the outbox and recovery |
| the stream of events | 9 | |
| HTTP and JSON for casts | 5 | |
| sleeping and waking, with the block | 15 | the profiler makes this dearer |
| the collector | 2 | |
| the block's other work, and the rest | 19 | |

The aim allows 90. Verifying, signing and a node with no votes take 65 of that. At 500 a second it allows 34, of which they take 30.

Nothing else stands out. A node sleeps for a tick and wakes with cold caches, so all code runs at a fraction of its speed in a loop.
A cast of five votes costs its voter about 600 µs: a seventh for signing, a third for HTTP and JSON, and the rest for the event loop, one send
and two or three wake-ups. `BenchmarkLeaf`, from parsing to delivery in a loop, takes 0.8 to 1.1 µs a vote.

## What each change gains

Side by side, all with the vector verifier. Each row includes those above it.

| | 5,000 a second, two runs | 500 | peak MB at 5,000 |
| --- | --- | --- | --- |
| before | 133, 143 | 46.3 | 95, 98 |
| no allocation from the wire to the window, with two copies | 132, 143 | 47.5 | 89, 95 |
| **batches of 512, not 128** | 114, 123 | 45.3 | 90, 92 |
| a ring for the feed, and `VoteStream.Borrow` for the stream of events | 116, 120 | 44.8 | 88, 88 |
| faster hex and base64, and one write for a chunk in place of three | 112, 117 | 43.0 | 87, 86 |

Later changes, each by itself, at 5,000 a second:

| | before | after |
| --- | --- | --- |
| one copy in place of two: the intake's share of a plain node's profile | 13.7 | 11.7 |
| processors are given back at 7.5% of one, not 5%: three pairs | 172, 144, 164 | 154, 135, 145 |
| the lab's client parses in place: its share of a profile, for each node | 16.9 | 13.4 |

A batch also finds its copies with the slots' own table. The map that it replaced was 1.5 ms of a profile.

Larger batches cost time. In simulated `vote-storm` at 400 nodes, one seed, the votes' p95 went from 0.36 to 0.42 s.

## Memory for votes

A vote is remembered for 8 s, and the uplink and slow readers may hold it for longer. So its memory is never used again: it comes from
slabs, which the collector frees. A slab lives as long as any vote in it, and a peer could fill slabs with forgeries around one true vote each.

| design | |
| --- | --- |
| slabs in the parser | Not built: nothing bounds what one vote keeps alive. |
| [a copy that is used again, and a second into a slab once verified](alternatives/votes-copied-twice.patch) (on `1b106bd`) | Slabs hold only genuine votes. But it writes cold memory twice, and a stale pointer would show another vote. |
| **one copy into a slab, on a debt that only genuine votes pay off** | Waste is at most 1 MB and a quarter of the genuine votes. Beyond that, votes are allocated singly. |

A vote that comes with its ID is not copied, so the simulator still shares one among all nodes. Without the debt's limit,
`TestVotesThatAreNotKeptTakeLittleMemory` finds 6 KB for each vote held.

A received vote now costs under 0.1 allocations, for slabs, slots and jobs. A cast still costs its voter several.

## What did not help, or was not built

| option | |
| --- | --- |
| A profile-guided build | 47.2 against 48.6 at 500, and 117.4 against 118.1 at 5,000. Not worth a profile that goes stale. |
| IDs hashed sixteen at a time | 90 ns against 270 in a loop, or 2% of a node. A datagram holds five votes, so it needs a second path that defers the check for duplicates. Not built. |
| One inversion for a cast's signatures | It is 2.4 ms of signing, but the library has no call for it, and we write no arithmetic on secrets. |
| A stream without chunks | It would save the same writes with no copy. A client that fills a buffer first would then hold votes back. Not built. |

## Wrong guesses

- That allocation was most of the 4 µs. Removing it gained nothing that we could measure, at first. Most of the collector's work had been
  for the library's verifier, and most of an allocation's price is the first touch of cold memory, which a slab has too.
- That a copy which is used again stays in the cache. After a tick's sleep it does not.

## A second profile

`920cbc4`'s benchmark had two voters among the twenty nodes, and the aims were set with it. So that is the default again, and
`--one-voter-in 2` gives the figures above. Three alternating rounds at a load of 75 to 90, as the median ratio and the worst:

| votes a second | `920cbc4` | now | all nodes | the two voters | the others | aim |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 34 | 26 | 0.81 (0.84) | 0.84 (0.87) | 0.80 (0.84) | 0.65 |
| 500 | 93 | 58 | 0.63 (0.65) | **1.13** (1.13) | 0.54 (0.56) | 0.4 |
| 5,000 | 453 | 160 | 0.34 (0.36) | 0.82 (0.90) | 0.28 (0.29) | 0.2 |

The median node has 0.49 and 0.24. Confined to four cores, 500 a second gave 0.63 (0.66). An earlier set at 5,000 gave 0.43, in a round where
`920cbc4` lost 6% of the votes, and 0.35. It ended in `920cbc4`'s third round with a broken connection. We took that for a cast
over the API's size limit after a stall, and the benchmark now bounds its casts.

A voter that casts fifty times a second costs more than it did. It gains little from the verifier, since half of all votes are its own. And it now
answers for each vote until that has spread, with credit, acks and witnesses.

The profile is flat. At 5,000 a second it sums to 160: the kernel's calls take 37, verifying 30, signing 12 and the IDs 5.
No function of ours outside the verifier takes over 1.3. Each suspect was then removed, if need be by a trick that could not be shipped,
and run side by side with the unchanged build. **None gave a gain that was worth keeping.**

| trial | votes a second | without | with |
| --- | --- | --- | --- |
| the whole heap in huge pages: 8 and 16 page faults a slot in place of 326 and 820 | 500; 5,000 | 47.4; 131 | 49.2; 134 |
| `GOGC=50`, which takes 12 MB off the peak | 500; 5,000 | 47.4; 131 | 48.1; 133 |
| one processor at any load | 500; 5,000 | 47.4; 131 | 45.8; 126 |
| [up to 16 votes are drafted, signed and cast in one turn](alternatives/cast-in-one-turn.patch): a voter, mean of six runs | 500 | 155 | 154 |
| that, and the credit's ledgers look up no vote before it expires: a voter, two runs | 5,000 | 337, 345 | 345, 357 |
| no wake-up when the reader of a Unix socket makes room, which Go's poller always asks for: mean of four | 500 | 46.4 | 46.6 |
| Go's clock in place of the system call that counts a suspend: mean of four | 500 | 46.4 | 46.1 |

Only the third shows anything. Nodes on one processor anyway moved as much at 500, but the voters at 5,000 went from 414 to 369. It is not taken, because votes
[give way](votes-give-way.md) on a second thread. `crypto/ed25519`, which keeps keys expanded, signs in 22 to 27 µs against our library's 12.

We had guessed that page faults (5.7 of the 160) and the hand-over of a cast would be the largest gains. The likely reason that they are none
is that their price is cold memory, which the next piece of code then pays. If so, what is left is to wake less often, and that is the protocol's timing.

## The simulator

It charged only for a vote's datagram and its signature. It now adds 1 µs for each delivery. The intake and the stream take 1.7 µs
in the profile above, on a host that was a third slower than a quiet one, and shared machines double the charge.
