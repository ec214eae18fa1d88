# The simulator

The problem: run 10,000 production cores, about 500 million measured datagrams, in minutes and in
20 GB, with one result for each seed at any number of cores.

Every figure here is from a 32-core Zen 5 virtual machine that other work kept at a load of 5 to 60.
Wall times are therefore pessimistic and noisy. Variants were run side by side, and compared by CPU
time where that is the question.

## The engine

Time moves in windows no longer than the least one-way delay (12 ms on larkspur). Nothing sent in a
window arrives in it, so hosts pass through it independently. Three choices make that repeatable and
cheap:

- **Every event belongs to one host.** The plan resolves a partition into a state for each node, the
  link model has a sender's half and a receiver's half, and each node has its own recorder. So no fault,
  publish or vote stops the engine. The only global moment is the start of the warm-up.
- **A total order.** Packets sort by arrival, sender and the sender's serial number. It does not
  matter which worker carried them, or where a window ended.
- **Zero delay is 10 µs,** which every packet pays, so a window is never empty. Idle time is skipped by
  starting each window at the next event. A window with little work wakes no other worker.

The barrier waits only for workers that have taken a shard, and nothing spins, so a worker that the
kernel does not run delays nobody until it holds work.

larkspur, 500 nodes, 22 s of traffic, 5 workers, two rounds at a load of about 50:

| variant | wall, s | user CPU, s |
| --- | --- | --- |
| **12 shards a worker, heaviest first; a lookahead for each host** | **15.7, 13.3** | **31.9, 31.8** |
| one shard a worker (`alternatives/one-shard-a-worker.patch`) | 18.2, 15.7 | 32.3, 32.2 |
| one lookahead for all (`alternatives/one-lookahead-for-all.patch`) | 15.9, 13.3 | 33.0, 32.5 |

We expected 10% from letting hosts on slow links run further ahead, since each visit to a host finds its
memory cold. It gave 2 to 3%, and stays because it is one field.

## Where the time goes

The first 1,000-node run took 336 CPU-seconds, over 5 µs for each datagram. The same code costs 1.2 µs at
30 nodes, where everything fits the cache. The profile is flat, and most of it is the first touch of a
session, a map or a timer: the simulator is bound by memory latency. On a short 1,000-node run:

| step | user CPU, s |
| --- | --- |
| first version | 90, 92 |
| the heap on huge pages (the kernel gives them only on request) | 76, 78 |
| shred digests behind the suite (9% of the profile), no allocation for each queued run (21% of all allocations), one outbox for each worker, the lookahead for each host | 69 |

The first outboxes were one slice for each worker and shard. Each kept the room of its own worst burst:
133 MB at 1,000 nodes, the largest item in the heap. One array for each worker, threaded into lists, takes 37 MB.

We had not expected joining to matter. It costs about 28 CPU-seconds for each 1,000 nodes, because a node
makes about 600 handshakes. Sessions and contacts are also a third of the live heap. At 10,000 nodes
garbage collection is 17% of the CPU, write barriers included; the collector's headroom shrinks with the
network's size to keep within 20 GB.

| run | workers | wall | CPU | peak memory |
| --- | --- | --- | --- | --- |
| larkspur, 1,000 nodes | 16 (got about 6) | 39 s | 244 s | 2.5 GB |
| larkspur, 10,000 nodes | 16 (got about 13) | 272 s | 3,449 s | 13.0 GB |
| vote-storm, 1,000 nodes | 16 (got about 11) | 31 s | 336 s | 3.4 GB |
| 20 nodes for three hours, a 1 KB block every 30 s, no votes | 4 | 8 s | 9 s | 50 MB |

## Stand-ins: from fakes to a memo

The first stand-in suite faked its results: parity shreds were stretches of the body, and a signature
was a checksum. It was fast, and the test of the two modes could only compare what had been delivered
at the end, because a block's ref and a vote's ID differed between them. That test soon failed: in one
mode a restarted voter got ready 0.5 s later, and so refused two more votes. Nothing was wrong, but a
test that has to allow such differences would hide real ones.

The mistake was to think that the cryptography had to go. Only its repetition at every node does:
encoding a block once takes 6.5 ms, and signing a vote once 11 µs. The suite now does the real work once
and recognises the results by their address; anything else, such as altered data, goes to the real
suite. With stand-in sessions that have the real sizes and draw the same entropy, the two modes give
**the same record, to the nanosecond**, under every kind of fault, and the test demands that.

Recognising votes only by address made tests that encode their messages verify each copy in earnest
(49 s for the vote tests). A fixed table of recent votes, compared by content, brought that to 14 s.

The price is memory: parity for the latest 128 MB of blocks, and every body for the whole run.

## What is charged

`go test ./internal/lab/sim -run '^$' -bench Cost -count 3 -cpu 2` gave these medians, and `cost.go` held
them rounded until they were [measured again](lean.md#the-simulators-costs). They are constants so that a seed means the same run on every machine.

| work | measured | charged |
| --- | --- | --- |
| from sending a datagram until an idle goroutine has it | 62 µs | 60 µs |
| a send and a read on loopback, for one datagram or a run of 16 | 6 to 8 µs | 3 µs a call |
| a shred in: decrypt, parse, hash; out: encode, encrypt | 1.7 µs; 0.4 µs | 2.4 µs; 1.0 µs, each with half of the next row |
| the protocol's own work on a datagram, both ends | 1.2 µs | |
| a handshake, both sides | 520 µs | 260 µs a side |
| encode 1 KB; 1.5 MB | 23 µs; 6.6 ms | 20 µs + 4.3 ns a byte |
| rebuild 1 KB; 1.5 MB from half of the shreds | 0.8 ms; 6.8 ms | 0.8 ms + 4 ns a byte |
| verify 1; 4; 64 signatures | 24; 84; 828 µs | 15 µs + 13 µs each |
| append and sync 1 KB; 1.5 MB | 0.28 ms; 1.3 ms | 0.3 ms a sync + 0.7 ns a byte |
| read and hash 1.5 MB | 1.2 ms | 0.8 ns a byte |

The core's owner and each kind of job have a processor of their own. Timers are never late, no garbage
collector pauses a node, and planning in the overlay is free, so a small or crowded machine is slower
than this model. The disk that was measured syncs faster than most; `slow_disk` covers the rest.

## Writes and crashes

A write job runs when its time and one sync have passed, and any further syncs are charged after it.
Running it at the start would have shown blocks to the core before they were durable. Even so, the
checker found an application reading a block during those further syncs, on the first save of a new
segment. The store was right and the model was wrong; the application now waits until the job is done.

A crash during a write runs the job on a disk that dies after a random number of changes, and then
loses or tears what was not synced. A save lasts about a millisecond, so a crash at a random time
hardly ever meets one: in the test, no node that lost power between blocks found a torn record.
`Options.Ambush` makes a crash wait for the node's next write.

## Against real processes

`larklab sim` and `larklab run`, each with `scenarios/larkspur.toml --nodes N --set duration=30s`, seed 1.
The real runs had an otherwise idle 32-core AMD EPYC virtual machine with one disk. A cell lists every run.
None missed a block or broke a promise.

| nodes | commit | how | p50, s | p95, s | p99, s | upload | sync at p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 200 | `c80b8f7` | simulated | 0.261 | 0.395 | 0.436 | 1.397 | |
| | | real, disk | 0.387, 0.387, 0.433 | 0.422, 0.445, 0.483 | 0.448, 0.449, 0.486 | 1.393, 1.388, 1.391 | 119, 128, 178 |
| 200 | `e64c55c` | simulated | 0.259 | 0.395 | 0.437 | 1.398 | |
| | | real, tmpfs | 0.295, 0.300, 0.308 | 0.396, 0.398, 0.396 | 0.443, 0.441, 0.445 | 1.394, 1.387, 1.389 | 1, 1, 1 |
| 200 | `e6abd6b` | simulated | 0.255 | 0.391 | 0.436 | 1.392 | |
| | | real, disk | 0.368, 0.382, 0.377 | 0.439, 0.423, 0.446 | 0.447, 0.446, 0.453 | 1.387, 1.393, 1.394 | 125, 132, 134 |
| | | real, tmpfs | 0.304, 0.298, 0.302 | 0.401, 0.401, 0.403 | 0.444, 0.444, 0.445 | 1.398, 1.389, 1.383 | 1, 1, 1 |
| 100 | `e6abd6b` | simulated | 0.261 | 0.393 | 0.431 | 1.381 | |
| | | real, disk | 0.281, 0.285, 0.288 | 0.400, 0.401, 0.401 | 0.440, 0.442, 0.442 | 1.376, 1.374, 1.370 | 27, 42, 62 |

Upload agrees within 1% everywhere. At 200 nodes on the disk, p95 is 7 to 22% higher in reality (five runs
of six are within 15%), and the median is 44 to 66% higher.

The first sign of the cause was that cloud, fibre and cable nodes all had the same real p95, 0.42 s, where the model
has 0.30 to 0.33 s. Two hundred nodes finish a block at nearly the same moment and sync 300 MB to one disk, while
the model, like a real network, gives each its own. With `--scratch /dev/shm` on the same commit, p95 and p99
agree within 3%. So the fault is the one-machine lab's, whose report names the disk as a limit, and we changed
neither the model nor the node. A tmpfs flatters a node by one uncontended save, about 2 ms.

The median on tmpfs is still 14 to 19% higher. The likely cause is that 200 nodes also decode at once on 32
cores: the shaper ran 14 to 22 ms late at p99, and at 100 nodes the gap is 8 to 11%. We did not isolate it.

On `vote-storm` with 48 nodes at `e64c55c`, the model gave a block p95 of 0.417 s, a vote p95 of 0.308 s and a vote
upload of 1.23. [The real runs](baseline.md#striped-on-both-commits) gave 0.432 to 0.441 s, 0.324 s and 1.23.
