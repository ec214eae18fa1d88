# Fetching expired blocks for a stream

## The problem

Three bugs had one cause: the store kept one wanted number for each producer, and did not know which streams wanted it, or whether they still did.

- An abandoned stream [held the search](bugs/abandoned-stream-holds-the-search.md) until a restart.
- Read-ahead [was not bounded](bugs/read-ahead-below-a-checkpoint.md), since only saved blocks below the wanted number counted.
- A tight disk [paused for five minutes](bugs/gap-then-holder-returns-deadlock.md), since nothing said that the streams had passed a block.

## The design

Each stream below the base holds a lease on its next number. A producer's leases are a queue, and the first that lacks a block has the search.

| rule | what it ends |
| --- | --- |
| Each pruning wakes the streams, and a lease that is not renewed lapses. | The abandoned search, within a minute. Streams still need no closing, and no timer. |
| A search yields when this node itself has declined its block for 10 s. | The same wait behind a stream that is still open. |
| A header is taken only in order, and while under 8 MiB are held or awaited between it and the lease. | The read-ahead. |
| A tight store drops a fetched block that no lease needs, once every stream has delivered its body or a consumer answers for it. | The pauses. |

Simulated in the chain's test harness, five nodes, blocks of 1 MiB, one run each:

| case | before | after |
| --- | --- | --- |
| Blocks fetched for an abandoned stream whose first of 50 is deferred | 49 | 7 |
| The same below a checkpoint, none deferred | 30 | 8 |
| Reading 12 blocks on a disk of 8 MiB | 307 s | 5.1 s |
| Reading 50 from one archive | 5.7 s | 5.7 s |
| Reading 50 below a checkpoint | 1.6 s | 1.8 s |

On real processes, one run each, with 60 blocks of 1 MiB below a checkpoint: after `follow --count 3` the node held 59 blocks before, and 11 after.
With a limit of 32 MiB a consumer had 29 of 59 blocks when it was stopped at 45 s, and now has all in 7 s.

## Options and wrong guesses

- **One search for each hole** was not built. A sentry keeps one search for each peer and producer, so two at once would restart each other there.
- **Turns by time** would restart the ten minutes after which a mute holder stops preventing a gap. So a search yields only when no peer is to blame.
  A stream can therefore wait behind one that a mute holder delays, or that reads a long archive faster than it arrives.
- **Dropping whatever the consumers have released** would take a body from a plain stream's client, which reads it after the event. Streams do not name their consumer,
  so a block goes early only if no more streams announced it than consumers still needed it. A stream without bodies and without a consumer keeps its five minutes, and its pauses.
- **Taking headers only in order** first stopped at a rejected block, which is not fetched until a later one is held. A rejected header now counts for the order.
  Its bytes do not, so read-ahead can double there.
- Blocks that the node has skipped and is still owed are sought by the same leases. They are exempt from the read-ahead, since no stream moves their lease.

The hope was that one mechanism would be shorter than the one number. It is longer: the queue replaces the old ordering, but lapsing, yielding and counting deliveries are new.
