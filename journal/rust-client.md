# A client for Rust

A model built a BFT chain in Rust on the HTTP API. It worked, with about 260 lines of glue, which showed what any user would get wrong:

| the glue | the crate |
| --- | --- |
| Took a vote's data from offset 57, and checked it with `verify_strict`. Nodes go by ZIP 215, so a voter could cast votes that nodes deliver and no certificate can use. | `Proof::verify`, with `ed25519-zebra`. Only it and the node's stream can make a `Vote`. |
| Had to know that `sibling` is a block, and ignored `possible`. | A sibling is an `Event::Block`. A possible repeat is a variant of its own, so a `match` must decide on it. |
| Built positions by hand, in another way for a gap. | Every step has opaque positions, which are stored in one way. |
| Passed a gap in a branch like any other. | A gap is an error, at every call, until `skip_gap`. |
| Reopened the stream of votes in silence, and printed `missed`. | Repeats are dropped, and a break is a `Missed` with an unknown count. An estimate and an exact count are different variants. |
| Replaced a block whenever the guard refused. | `Producer::replacing` must be asked for, since it forks a key that runs twice. |
| Fetched one body at a time. | Up to 16 at once, within 64 MiB. |

The crate has about 1,300 lines of code, on reqwest, axum and Tokio. The chain's calls to it are one file of about 220 lines, which includes its main loop and its catch-up.

## Verifying a vote

| option | outcome |
| --- | --- |
| Carry `data` in the proof, and check that `signed` ends with it | Wrong. Anybody could turn "not guilty" into "guilty". An offset in the event has the same fault. |
| Ask the node, through a new request | Not built. A certificate is checked by programs with no node, and by judges that must answer in milliseconds. |
| Add the rank to the event, and rebuild the signed bytes | Not built. It needs the same knowledge of the layout, and its proofs would differ from Go's. |
| Read the fields in order, in the crate | Chosen. The API needed nothing new, and votes of 32 KiB needed no change. A test compares the data, time and ID with the node's. |

## Speed

Real, on one node without peers whose store is in memory. Node and client have two cores each of a shared Xeon. The Go client does the same work with 16 buffers that it reuses ([patch](alternatives/go-client-throughput.patch)).
Three runs of each, alternately. The order is Rust, then Go.

| | published one at a time, and followed | replayed |
| --- | --- | --- |
| 1 KB, blocks a second | 1,985, 1,962, 1,827; 1,943, 2,085, 1,844 | 16,854, 18,304, 15,705; 18,596, 16,065, 16,613 |
| 1.5 MB, MB a second | 187, 208, 205; 195, 206, 197 | 1,146, 979, 924; 963, 918, 970 |
| 32 MiB, MB a second | 302, 284, 310; 304, 265, 293 | 1,414, 1,191, 1,253; 1,885, 1,215, 1,908 |

The node is the limit: under the Go client it used 5.4 to 6.2 s of CPU in each run, and the client 1.3 to 2.9. The exception is a replay of 32 MiB, where Rust's median is two thirds of Go's.
It spends 1.5 s in the kernel against 0.7, probably on the fresh pages of each body, which the application owns. A pool of buffers was not built: the replay is four times as fast as the node publishes.

## What went wrong

- The first `skip` took the gap as an argument, so an old one could move a position back. It also passed one producer at a time, and the node takes 2 s for each answer. The stream now keeps the gap, and passes the others that the node names.
- `wait_ready` waited for a node that was down, so a wrong folder hung in silence. It now fails, and `wait_up` is the call that waits.
- `groups` was sent as a repeated parameter, which the node refuses.
- The prototype kept axum's limit of 2 MB for a request. 64 votes of 32 KiB are 2.8 MB.
- The prototype counted only a voter's first ballot in a round. With a key on two machines, validators then differ on which quorums exist. Each ballot now counts.

## Tests

Two running validators with one key fork only by a race of milliseconds. So the test starts the second one cut off, has it sign another block 1, and then lets it join and vote.
Every wait is for an event, with 180 s to turn a hang into a failure. Votes and posts are repeated until they arrive, since neither is promised to.

Five faults were put into the crate, one at a time, and a test failed for each: no memory of votes' IDs, `possible` ignored, positions not advanced, axum's limit, and the other gaps ignored.

All 16 tests passed 30 runs on two cores, which three runs shared with two busy loops. The random kills had seed 1 in six of those, and 24 other seeds. The slowest run took 56 s for the chain, and 43 s for the client.

From empty caches on four cores, linting and building take 52 s, in the part of CI that runs beside the long sweeps. The tests take about a minute, beside the other tests in real time.
Rust 1.88 is what the dependencies and the syntax need. Only 1.95 was run.
