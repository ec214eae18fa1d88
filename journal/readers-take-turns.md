# Readers take turns

## The problem

A producer's node had two processors and 1,000 HTTP readers at the head of its blocks. Another key published 100 small blocks a second and cast
1,000 votes. A publish of 1.5 MB then took up to 46 s, the node became unready, and it lost up to half of its votes. A tester, which was a model, found that.

The node used only 1.1 of its two cores, so it was not simply out of CPU. There were two queues, and the event loop stood in both.

1. **Go's run queue.** Each change of the store woke every reader, and Go has no priorities.
2. **The queue of the store's lock.** A stream takes the write lock twice for an event: in `Changed` and in `Leases.Want`. A dump of the goroutines
   showed 592 readers waiting for it. The event loop needs that lock many times in a turn, and went to the back each time.

## What was tried

The first two rows are single runs on a busy machine.

| design | 1,000 readers of | worst publish |
| --- | --- | --- |
| A turnstile that a reader only passes, with `TryNext` for batches | bodies; votes | 0.23 s; 0.31 s |
| | blocks, on one processor | 0.34 s |
| | **blocks, on two** | **22.7 s** |
| The same, but a stream stays inside while it looks at the index | blocks, on two | 0.25 s |

The first design rested on a wrong guess: that a short run queue is enough. A reader that blocks on a lock frees its processor, so the turnstile let the next one in,
and soon they all stood in the lock's queue again. On one processor nobody ever blocked there, which is why it passed.

Not built:

- **A turn that lasts across calls of `Next`, as a lease of 1 ms.** Readers that commit each event to a database would each use a whole lease, which caps all of them at 1,000 events a second.
- **Reading ahead inside the stream.** An event that waits in the stream can be stale by the time it is taken, and "after an error the stream is where it was" would no longer hold. `NextBatch` gives the batch to the caller instead.
- **Holding the turn through the write or the disk read.** One stalled client or disk would stop all readers. A stream leaves the turnstile to read a body.

A reader of votes first passed the turnstile for each result of 7 KB. The hand-overs then cost more than the votes, and the crowd got 40% of them. A turn is now 64 KB.

## Result

Real processes on an idle machine with AMD EPYC cores, three runs in turn with `977975b4`. The node has two cores, and the load is as above for 15 s.
The replay begins 1,500 blocks back, and each fetcher asks for one body of 1.5 MB again and again.

| the crowd | worst publish of each run, before | after | what the crowd got, before | after |
| --- | --- | --- | --- | --- |
| 1,000 follow blocks | 18.3, 11.8, 18.2 s; unready in each | 0.09, 0.07, 0.11 s | 414 to 488 MB | 422 to 481 MB |
| 1,000 replay blocks | 17.7, 18.5, 17.6 s; unready in each | 0.07, 0.10, 0.10 s | 420 to 527 MB | 462 to 524 MB |
| 1,000 follow votes | 0.53, 0.49, 0.33 s | 0.08, 0.07, 0.08 s | all, with 0.62 cores | all, with 0.73 cores |
| 1,000 fetch bodies | 1.81, 1.79, 2.37 s | 0.06, 0.07, 0.06 s | 40 to 44 GB | **25 to 27 GB** |
| 4 fetch bodies | 0.09, 0.06, 0.06 s | 0.06, 0.06, 0.06 s | 6.8 GB | 6.8 GB |

The cost is that a crowd of fetchers gets 38% less, since the processors idle for a quarter of the time and for each hand-over.

## What is left

All block streams together get about 27,000 events a second, as before. So 1,000 readers of 100 blocks a second fall behind, though the node no longer does.
The profile is flat: of a stream's time, the follower takes a half, the cursor and the lineage a fifth, and JSON a tenth. So keeping each event's JSON would gain little.
Streams that stand at the same position would have to share the whole step, with its leases and the conflicts that were told. That is not built.
