# What the host costs in a storm, and at a start

**Problem.** A node that reads 5,000 votes a second was to take 0.65 of `dfdd41a6`'s CPU. [The verifier and the protocol](storm-roofline.md) are one side of that. This page has the other:
wake-ups, the collector, the stream and the lab's own share. Models wrote and measured all of it. **The host's changes give about 5% of a node, more on a starved one, and the aim is missed.**

**Method.** Real processes unless marked, on four cores of a Zen 5 virtual machine that other work kept busy. Two networks of 14 to 22 nodes run at once, one of each build, with a pair for each seed.
[`five-thousand-voters-2.patch`](alternatives/five-thousand-voters-2.patch) signs each vote with one of 5,000 keys. Three nodes cast and are left out of the means, since among 10,000 a node casts one vote in 2 s.
Two runs of one build differ by 2%, so smaller gains are read from the shares of a profile.

    GODEBUG=cpu.avx512f=off larklab run scenarios/larkspur.toml --nodes 18 --set votes.rate=5000 --set votes.voters=0.167 \
        --set votes.skew=0 --set churn.per_hour=0 --set warmup=12s --set duration=15s --set drain=3s

## Where the time goes

In ms for a node and second. The first two columns are one pair after a warm-up of 45 s. The last is one of 25 real machines with 2,000 nodes and AVX-512, in the storm's first 20 s, at `f12a40b8` or near it.
The floor is an estimate with warm caches: 2.2 MB a second in, as much out, and 2 MB of text for the reader.

| | `dfdd41a6` | `abe3f86d` | real machines, % | floor |
| --- | --- | --- | --- | --- |
| verifying | 40.3 | 27.1 | 14 | 14 |
| the rest of `core/votes` | 12.4 | 11.1 | 21 | 2 |
| opening, parsing, the estimator, sealing and the uplink | 8.5 | 8.2 | 15 | 2 |
| sleeping and waking, and Go's monitor thread | 8.3 | 6.7 | 8 | 2 |
| blocks, and the reader's fetch of each | 4.1 | 4.5 | 7 | 2.5 |
| the lab's shaper | 3.8 | 3.5 | 5 | 0 |
| the socket's system calls | 3.4 | 3.5 | 6 | 1.5 |
| the stream of votes | 2.9 | 2.5 | 4 | 1 |
| the first touch of memory | 0.2 | 0.2 | 13 | 0 |
| the collector | 0.8 | 0.4 | 2 | 0 |
| all else | 2.2 | 2.1 | 7 | 0 |
| **all** | **86.9** | **69.7** | | **25** |
| the lab's own process, on top | 8.7 | 6.1 | 9 | 2 |

Five other pairs gave 0.78 to 0.83 of `dfdd41a6`. In two of those its votes took 5 and 7 s at p95 against 1.3 and 1.4, and so gave way to its blocks, which took 0.64 and 0.95 s against 0.90 and 1.18.

**A wrong premise.** An older profile gave the scheduler 17% and HTTP 16%. Half of its nodes cast votes, and it had AVX-512.

## What was kept

| change, each alone | gain |
| --- | --- |
| **Patience.** From 2,000 votes a second, datagrams wait for up to 15 ms while nothing else is under way. | 0.96, 0.97 and 0.96 of the CPU, and a tenth fewer switches. Plain `larkcast` processes under `bench/cpu.py`, in turn: 1.11, 0.87 and 0.94. Simulated at 200 nodes: 0.95. |
| **No collection meets a job at low priority.** | See below. |
| The lab reads votes in batches and caches the date. Its reports leave the monitor asleep, which now has the nodes' timer slack. | The lab's process: 9.9 ms for a node became 7.3. Nothing in the nodes. |
| Hex and base64 with AVX2, at both ends. It replaces a library. | The stream's share of a node: 5.2% became 4.7%, with AVX-512. The lab: 7.5 ms became 6.8. |

The lab now stamps a read's votes once, after it has parsed them all. That is later than before by at most 0.1 ms, so the record is as strict.

### Patience

A node took about 140 turns a second, and each cost about 80 µs before it did anything: two switches, the kernel's timer, Go's scheduler and cold caches.
The votes that a turn reads then wait for a tick of 120 ms anyway.

| option | CPU | |
| --- | --- | --- |
| The slack is always 8 ms | 1.10, 0.98, 1.02 | The shaper still woke for each real packet. In the first pair the votes took 3 s at p95, against 0.9. |
| [It is always 15 ms](alternatives/always-patient.patch) | 0.94, 0.92, 0.93 | Every shred, urgent vote and stream would wait too. |
| 15 ms, and 2 ms for 250 ms after any message that is not a vote, a poll or upkeep | 0.98, 0.96, 0.94 | The Haves and audits that follow a block left a node patient for only 0.55 of the time. |
| **The same, and those count as upkeep** | 0.96, 0.97, 0.96 | 0.83 of the time. These pairs cannot tell it from the last. |

**What it costs.** In a storm the first datagram of a block, a round or a request waits for 7 ms in the mean, at each hop. Simulated with two seeds and the third option, the blocks' p95 went from 0.456 and 0.460 s to 0.465 and 0.459,
the votes' from 0.476 and 0.520 to 0.480 and 0.520, and the rounds' from 0.536 and 0.590 to 0.548 and 0.590. Under 2,000 votes a second nothing changes.
A host that grants only Linux's usual 208 KB of buffer gains nothing, since no wait may outlast the buffer.

### The collector and the thread of low priority

A collection stops all threads twice, and waits for the last. [We knew that at nice 19](votes-give-way.md), and took nice 10 to be safe. But on a full machine a starved node stood still for up to 0.9 s, every few seconds.
The worker now looks at the heap before each job. At 0.65 of the room for garbage, just before the runtime would, it starts the collection itself, and runs jobs at the usual priority until that ends.

Five pairs with 32 or 34 nodes each and AVX-512, for 45 s, which overloads the four cores. The pauses are those of each node's last three collections.

| | without | with |
| --- | --- | --- |
| a collection's pauses at p90, ms | 374, 379, 324, 395, 409 | 219, 120, 144, 78, 150 |
| CPU | | 0.98, 0.93, 0.89, 0.95, 0.93 |
| peak memory, MB | 135, 145, 151, 142, 142 | 131, 129, 128, 128, 130 |
| votes delivered, % | 99.97, 99.46, 96.60, 99.35, 89.89 | 99.99, 99.49, 100, 99.42, 99.32 |
| their p95, s | 14, 15, 15, 18, over 20 | 12, 13, 6, 7, 15 |
| the blocks' p95, s | 1.52, 1.14, 1.18, 2.10, 2.77 | 1.66, 1.16, 1.20, 1.72, 1.37 |

The two networks competed, so one's gain was partly the other's loss. The longest pause is still 0.3 to 0.8 s, as a thread of any priority waits on such a machine.
It costs up to half as many collections again while a node is starved. An application's process is left alone.

## What failed

| tried | result |
| --- | --- |
| A profile-guided build | 0.94, 1.03 and 1.00. Against the verifier's share it gains about 1%, and the profile would go stale. |
| One Go processor at any load | 0.96, once. A node whose share is under 7.5% has that anyway, and a starved one needs the second. |
| `GOGC=40` | 0.99 and 0.99. Page faults fell from 4.9% to 2.8%, and the collector rose from 1.0% to 1.8%, which it stays at after the heap has grown. |
| [The shaper reads a batch's bytes ahead](alternatives/shaper-reads-ahead.patch) | Opening fell by 1% of a node, and the shaper rose by 0.5%. |

**The first touch of memory** takes about 3 ms for a megabyte on the real machines, and a collection about 15 ms. For a storm of 30 s the best room for garbage is then 20 MB in place of 40, which would save 1.3%, by arithmetic.
A longer storm wants more room than now. So no setting of the collector helps. What would is fewer bytes for a vote that is held: it takes about 330, for 20 s.

## A node's start

CPU from `exec` until the API listens, in ms, as the median of seven. `dfdd41a6` and `6309d3f3` differed by less than the noise.

| store | voters in the network file | |
| --- | --- | --- |
| ten blocks | 0; 1,000; 5,000 | 37; 65; 104 |
| an hour's 1,200 blocks of 1.5 MB, which this node published | 1,000 | 92 |

With 5,000 voters and the hour's store, checking that the keys are points is 18%, parsing the file 15%, the record of answers 11%, the collector 10%, and the store only 6%.

- **Kept:** the file is parsed once and not twice, which took 89 ms to 78 with 5,000 voters, and showed nothing with 1,000. The lab sends a node the places of 10,000 others with gob, in 4 ms where JSON took 13.
- **Not built:** one processor during the start saves a fifth, or 12 to 20 ms. A node that restarts among 10,000 takes about a second of CPU until it is ready, so that is under 2%, and a large store would open more slowly.

## What stands in the way

Even if all of the host's rows were at their floors, a node would take 0.66 of `dfdd41a6`'s CPU. Most of what they take is the first read of memory that has left the cache, and moving that read moves the cost.
On the real machines the largest parts are `core/votes` and the memory that it holds, at a third together.
