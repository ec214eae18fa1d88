# A streamed publish

## The problem and the roofline

A DSL line needs 1 s for 6 MB and 2 s for 12 MB, so a plain publish has a p95 of 1.27 s and 2.44 s. A builder that appends has most of
those bytes long before its slot. What must follow the seal, at the simulator's prices for 6 and 12 MB: coding 27 and 54 ms, the producer's
sync 15 and 26, a push of a few stripes about 170, the rebuild 25 and 50, and the receiver's sync 15 and 26. That is about 0.25 s and 0.33 s.

## The design

Bytes leave as [hints](../docs/protocol/hints.md), and the seal is an ordinary block whose list names them.

| decision | why, and what was not chosen |
| --- | --- |
| A hint is a header of another version | The push, the pull and the server move it unchanged. It is never `WellFormed`, so no store or log takes one. |
| It names the number that its block should get | That bounds replays, and says when to free it. If the block gets another number, it goes out plain. |
| Hints are cut by time | The final size is unknown. A file that is written at once sends none, and is a plain publish. |
| The bound is split three to one, statically | A record of what hints have spent would be lost in a restart. A plain block after an abandoned draft has a smaller bound. |
| Refunds compare bytes | By number alone, a key could send junk hints and then a block, at twice its rate. |
| A judge must ask to see unsealed blocks | One that remembers the first hash of a height would reject the true block. Not asking it would relay what it forbids. |

## Each choice alone

Simulated, `streamed` with 300 nodes, no votes, seed 1 and three blocks of 6 MB. Each row changes the first.

| | p95, s | upload | sends a second |
| --- | --- | --- | --- |
| Every 250 ms, 16 data stripes, two thirds of the bound | 0.330 | 1.57 | 142 |
| 32 data stripes | 0.315 | 1.53 | 148 |
| 64, as a block has | 0.335 | 1.69 | 254 |
| 85% of the bound | 0.319 | 1.55 | 135 |
| The last bytes go with the block, not as a hint | 0.342 | 1.58 | 136 |
| Every 400 ms | 0.328 | 1.52 | 121 |
| Every 700 ms | 0.355 | 1.42 | 107 |

We chose 300 ms, 32 stripes and three quarters.

## What failed

- The first upload was 1.23, which was too good. The first measured block's hints leave before measuring starts. The checker now adds them.
- A late Need for a flight that had shed its shreds crashed relays, and a block that was wholly known could not be rebuilt with no shred. Hints made both common.
- A simulated liar put a hint's header in a list of headers, and nodes named it as a sibling. The parser skips such a message, but the simulator passes it by reference. Now the chain's check of signatures refuses it too.
- In networks of three and four, the producer broke the relays' mean with the spare stripes of both hints and block. They now share that allowance as they do the bound.
- 12 MB every 3 s take about 85% of a DSL line. When a plain block is followed by a streamed one, the line must carry both in one interval.
  With a plain first block at a cold start, the checker found 30 late arrivals. Keeping the shreds of unfinished hints, together with a leaner push to nodes that are behind, left 5.
  Withholding hints from members whose downlink a block fills left 3, and from those that are behind too 1, of 10.5 s. That is open.
- Withholding them also from members whose Done is overdue left the same 3, and took the p95 from 0.57 s to 2.06 s: DSL nodes then never got back to hints.
- [Having the receiver refuse hints](alternatives/refuse-hints-while-behind.patch) while a block has been arriving for over 3 s made it worse: 5 late arrivals of up to 22.5 s, and a p95 of 2.12 s against 0.81 s.

## Not built

The parity depends on the final size, so it cannot be coded early. The body could be written to disk early, on both sides, and its shreds hashed. Only its SHA-256 is.

## The result

Simulated, `streamed` with 2,000 nodes, no votes, three blocks and seed 25001, which was not used for tuning: 6 MB have a p95 of 0.341 s and an
upload of 1.48, and 12 MB 0.419 s and 1.34.

With 50 real processes on four shared cores that were 97% busy, 6 MB took 0.92 s, against 1.30 s for a plain publish. That measures the machine more than the design.

Of 140 small and 24 full-size random schedules with `-streamed`, five failed. None lost data or gave a wrong answer, and one was due to hints.

| schedule | cause |
| --- | --- |
| `25000160s` | A saved block's hints were forgotten at once. A starting node took their late shreds for an unknown block's, and waited 5 s for its header. It now remembers the last 64 hints' refs, and any manifest of a hint ends such a wait. If all of a hint's manifests are lost, the wait remains. |
| `25000191s` | We guessed that hints and block had each used a whole allowance, but the block had no hints. A corrupt delegate took it, and the producer pushed 3.9 sizes and served 2.9. |
| `25000314fs` | 19 of 25 nodes catch up at once with empty stores. No hint is sent meanwhile. |
| `25000012s` | A producer behind NAT reaches one node, and needs two receipts. |
| `25000170s` | Nodes with slow disks fetch a fork's other branch after a partition. It fails without hints too. |

## Planted bugs

Of 21 bugs planted in hints, spans and the pool, the tests of those features caught 14. These seven passed, and now each fails a test: a relay takes a forged hint, one
for a past number, or one over the rate; a producer ignores its rate; a hint never expires; a whole hint with other bytes is refunded; and an offset wraps around.

One test failed now and then with nothing planted. That looked like a race in the test, but waiting for the refusal made it hang. A batch judge's verdict is given once, and only
an Accept was remembered. So a Reject was used up in releasing the held push, and the judge was asked again.

## A signer that never answers

The header's signature waited for the outline's under one limit of 10 s, so a signer that ignored outlines failed the publish. Now the outline has 100 ms after the header,
and a list that names an unsigned hint is left out. Asking for both at once stays, since it costs a working signer nothing. A key in memory starts no timer.

Two open outlines were the first guess. With two hints they would fill a sidecar's four requests and shut out the header, so only one may be open.
On four real nodes with such a signer, the first publish with spans took 0.14 s, and the next seven, with spans or streamed, 0.02 to 0.04 s. Plain ones took 0.03 to 0.05 s.
A signer that handles one message at a time, and hangs on one, still holds up the header.
