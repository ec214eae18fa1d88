# A node inside a busy Go program took over 2 s for a block (partly open)

**Found by** a tester (a model), with the acceptance script `busy-application`.

**How it showed.** With 16 busy goroutines on two processors in the producer's process, the median block took [2.4 s](../earlier-figures.md#inside-a-busy-program), where the same work in another process cost nothing.

**Cause.** Go's scheduler has no priorities. A goroutine that yields, or that the network poller wakes, goes behind all others, and a round of those took 160 ms or more. The event loop did one or the other at every turn, and an upload at every 200 KB.

**Fix.** A goroutine that a timer wakes runs next. So once a yield has taken 50 ms and many goroutines are runnable, the loop and its workers nap in place of yielding, and the loop looks at its socket every 2 ms (`driver/crowd.go`).
An upload naps once before it waits for the poller. A process that is only a node does neither.

| real processes | the median block, s |
| --- | --- |
| before | 2.43, 2.44, 2.48 |
| the loop and the workers | 1.43, 1.49, 1.35 |
| and uploads | 0.60, 0.76 |

**What is left.** A job that runs for over 10 ms is preempted, and one that waits for the disk loses its processor. Each then costs a round, and so does each request that comes to the API, and each event for a reader.
With three nodes and 32 busy goroutines on one processor a block takes 3.3 to 5.3 s. The script's one client gets 5,400 of its 15,000 votes cast, from 3,500.

**Test.** `Crowd_JobsDoNotQueueBehindBusyGoroutines`: 24 jobs wait for about 70 time slices, from 583. `BusyGoroutinesDoNotDelayBlocks` is still expected to fail.

**Cost.** While its program is that busy, a node wakes up to 500 times a second, and takes its processor time ahead of the program.
