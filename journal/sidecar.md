# Judges that may be slow, and a node that calls its application

Bans have since been [stored](slow-node.md#bans).

## The problem

Only a Go program could judge or sign. Its vote judge got one call at a time inside the verification job, so at 1 ms a vote it could take 1,000 of
5,000 votes a second at best. Its block judge ran on the event loop. Neither could be an HTTP call.

All figures are real, from nodes in one process on loopback, on three cores of a shared machine. Each is one run unless it gives a range.
To repeat them: `go test ./cmd/larkcast -run '^$' -bench 'Judged|Signer|Ban'`, with `-benchtime` 800x for votes, 10x for blocks and 30x for the rest.

## Where the waiting goes

| option | outcome |
| --- | --- |
| Call `JudgeVote` from many goroutines | Not built. Programs were never told to make it safe for that. |
| Split each batch, and wait for all parts up to a deadline | Not built. The node's own votes pass through the same job, so a hung judge would hold them for the deadline. With a short one, a judge that is a little slower would never get a verdict in. |
| A queue outside the core, which the core asks until there is a verdict | Chosen. The core already asked again after `NotYet`. A batch of votes waits 50 ms at most, and later verdicts are picked up in the next round. |

One queue serves blocks and votes, in Go and over HTTP. So the rule that a failure is never a rejection is written once.

5,000 votes a second for 8 s, between two nodes:

| judge | arrived, 100 B | p95 | arrived, 1,024 B | p95 |
| --- | --- | --- | --- | --- |
| one call at a time, 1 ms a vote | 0.1% | | 0.1% | |
| `Config.Judges`, 1 ms a vote | all | 130 ms | all | 119 ms |
| a Go server over HTTP, 1 ms a vote | all | 124 ms | all | 127 ms |
| the Python example, at its own speed | all | 119 ms | all | 106 ms |

The first row was the same before this change. The judge sleeps for its millisecond. One that computes for so long needs five cores.

Reading the queue of deferred votes showed a fault. Its pause counted from when it was last empty, so with more than a batch in it the judge was
asked without rest. A dead application would have filled it at once. The pause now counts from the oldest entry.

## Holding a push

The obvious way to make a block's judge asynchronous is to say `NotYet` until it has answered. But a node declines the push of a deferred block.
With a sidecar on every node, no block would ever be pushed. This was the worst gap, so the mover now holds a push's messages while its verdict is pending.

From a publish until three judging nodes have saved the block:

| judge | 1 KB | 1.5 MB | 16 MiB |
| --- | --- | --- | --- |
| `JudgeBlock`, on the event loop | 5.0 ms | 35.5 ms | 335 to 639 ms |
| over HTTP, without holding | 421 ms | 387 ms | 710 ms |
| over HTTP | 5.4 ms | 36.6 ms | 547 to 688 ms |
| `Config.Judges` | 4.7 ms | 36.0 ms | 339 ms |
| the Python example | 6.2 ms | 37.2 ms | 449 ms |

The first run at 16 MiB suggested that the bound of 4,096 held messages was too low. With 16,384 three runs took 340 to 409 ms, but the judge on the
event loop varied as much by itself, so that shows nothing. The bound stays: it is 40 ms of a gigabit link.

The chain's 44 tests with a judge were run once with one that says `Pending` first. 42 passed. One failed because its helper drops a push that is not
admitted at once. In the other the joiner got further through a run of rejected blocks than the test expects.

## The signer

`crypto.Signer` signs one message, and the node calls it for 64 votes at once. Callers that find all four requests of a key busy are sent together in the next.

| guarded signer | a 1 KB publish | 1 vote | 64 votes |
| --- | --- | --- | --- |
| in Go | 1.9 ms | 0.16 ms | 3.1 ms |
| over HTTP, one message a request | | | 6.5 ms |
| over HTTP | 2.3 ms | 0.34 ms | 5.2 ms |
| the Python example, whose Ed25519 is plain integers | 5.8 ms | 4.0 ms | 193 ms |

The guard recorded a number before anybody had checked the signature, so one garbled answer would have cost a replacement. It now checks first.

The record is made by a command of its own. Scripts run `init` at every start, and a lost record would come back empty without a word.

Requests carry no token. Sending the API's would hand it to whoever takes the port while the application is down. A Unix socket has permissions, and TCP is limited to loopback.

## On real processes

Two `larkcast node` processes, one with the Python example as judge and signer. `larkcast publish` took 14 ms for 1 KB and 41 ms for 1.5 MB when the example judged the block,
and 17 ms and 42 ms when it signed it. Of 30,000 votes of 1 KB in 6 s all arrived, and the node peaked at 176 MB.

The example was then stopped for 15 s of the same load. Nothing was rejected, and the node peaked at 234 MB. It took about 0.6 of a core, against at most a third before,
probably for asking about 12,288 deferred votes again and again. That was not profiled. Once the example was back, the waiting block and 12,176 of those votes were delivered.

## Bans and the embedded server

The ban for forgeries lives in a session, and a new handshake clears it. The application's is checked where sessions are admitted, so every service
just sees a peer leave. It names a key and no subnet, since honest nodes share subnets. It is not stored: the application has the reasons, and can ban again.
A ban takes 8 µs in Go, 69 µs over HTTP and 8.5 ms by the command. Beside 4,095 others it takes 6 µs, 45 µs and 9.1 ms.

The HTTP API imports the root package, so serving it cannot be a field of `Config`. It is the package `serve`, which the daemon uses too.
Exporting the daemon would have changed the timer slack of any program that imported it.
