# Timing a block from its publish call

## The problem

With ten blocks in a row 3 s late, Prometheus gave a p95 of 0.10 s. The node started its clock when a push
began to arrive, and forgot the block after a minute. So a block that was pulled had no clock at all, and for a pushed one the time
before the first sign was missing. With real nodes, ten blocks that the application deferred, or that a muted producer held back, gave a count of 0.
Ten that waited 3 s in the socket gave a mean of 0.32 s.

The signed header has no time, and wall clocks are not to be trusted. So the receiver has to be told an age, by peers that may lie.

## Options

All figures are simulated, at 400 nodes and seed 1: `go test ./internal/lab/timing -bench Accuracy -scenario NAME -nodes 400`.
The first two options were read off the same runs as the third. The error is that of one block at one node.

| p95 in seconds (p95 of the error in ms) | `larkspur` | `hostile-third` | `outages` | `interrupted` | `bad-links` |
| --- | --- | --- | --- | --- | --- |
| the truth | 0.409 | 0.628 | 23.39 | 2.302 | 0.463 |
| 1. first sign of a push, as released | 0.286 (171) | 0.501 (183) | **0.289** (177) | 2.157 (202) | 0.326 (170) |
| 2. the age that the protocol already keeps | 0.286 (171) | 0.501 (183) | 23.18 (197) | 2.157 (202) | 0.326 (170) |
| 3. stamps in the messages, chosen | 0.408 (3) | 0.631 (4) | 23.40 (4) | 2.306 (7) | 0.463 (4) |

In `outages` 2,056 blocks were late. Option 1 saw 8, option 2 saw 2,039 and option 3 saw 2,049.
Option 2 needs no change to the wire, and mends the reported fault. But it is 30% low on a healthy network, it cannot see a slow producer or a wait in the socket,
and it was once 39 s off. It also believes the lowest age that any one peer gives, which is right for retention and wrong here.

Option 3 took 50 live blocks in `outages` for history, which is where its seven missing late blocks are likely to be. All 50 were published within 10 ms of the node's start.

### What each part of the stamp gains

| p95 in seconds (p95 of the error in ms) | `larkspur` | `bad-links` |
| --- | --- | --- |
| the sender's age, written as the message leaves its queue | 0.288 (169) | 0.329 (169) |
| and half the round trip, and the wait in the socket | 0.324 (103) | 0.385 (99) |
| and the network's queues, from the sender's clock | 0.408 (3) | 0.463 (4) |

An age alone gains almost nothing on a healthy network, where the time is spent between nodes and not in them. We expected the queues to matter
only on `bad-links`. They matter as much on `larkspur`, probably because a block fills its receiver's downlink and the later manifests stand behind it.
The price is four more bytes for the sender's clock, and 16 bytes of state for a peer. The least offset between the two clocks is the empty path, as in LEDBAT.

The socket cut a wait to 1 s, taking more for a jump of the wall clock. The bound is now the time since the socket was last found empty, plus that second.

### Lies

Honest errors are nearly all on the young side, so the oldest report is tempting. `larkspur`, 300 nodes, 7,475 blocks:

| rule | liars | their age | result |
| --- | --- | --- | --- |
| the oldest report | 1% | 1 h | 783 blocks taken for history |
| the median | 10% | 1 h | all timed; error 4 ms at p95 |
| the median | 10% | 0 | all timed; error 4 ms |
| the median | a third | 0 | p95 0.390 s for 0.413 |
| the median | a third | 1 h | 522 taken for history |
| the median, of reports no older than the predecessor | a third | 1 h | 359 taken for history |
| the same | a third | 2 s | **591 falsely late** |

Where a third lie, some nodes hear more liars than others. Nothing in the messages can mend that.

Small blocks are the weak case. A block of 1,000 bytes is whole with its first stripe, so 88% have under three witnesses. At 150 nodes, of which 10% claim 2 s,
113 of 3,725 were falsely late. Waiting for more witnesses was not built: the neighbours that would announce the block had it from the same relay.
A time in the signed header would end this, and would need a new header version.

The first design moved an age that was beyond the predecessor's up to that bound. A lie of one hour then became a block that was late by its producer's
interval: 18 false alarms of up to 15 s in that small-block run. Such a report is now ignored and not passed on, which gives none.
Only a predecessor with three witnesses sets the bound, or one low lie would hide every block after it. A producer's first block in a run has no bound.

## What it costs

Eight bytes in a Manifest, a Have and a Proofs, no packet, and a hash of the header for each manifest sent or received. The estimate is kept apart from the age by which the
protocol pulls and prunes, so a lie can spoil a figure but never delay or lose a block. `larkspur` at 500 nodes, seeds 1 to 3:

| | p95 in seconds | mean upload in block sizes |
| --- | --- | --- |
| without stamps | 0.3904, 0.4180, 0.4097 | 1.407, 1.399, 1.402 |
| with | 0.3902, 0.4184, 0.4101 | 1.407, 1.401, 1.403 |

The simulator does not charge for the hash, and it was not measured on real machines.

## The alert

`LarkcastBlocksLate` had to hold for 5 minutes over a window of 5 minutes. In `promtool`, with a true histogram, ten late blocks never fired it: they left the window first.
It now holds for one minute. The buckets ended at 10 s, where Prometheus cuts a quantile off, and now end at an hour.
