# One way to ask a peer

## The problem

The core had about twelve loops that asked a peer, waited and asked again, each with its own tries and due times. None knew of
the others, so nothing bounded what one peer was asked at once. The chain's loops ran only when a review came round, so
a ready node could take a second to repeat a lost Digest.

## The design

A node has one `ask.Asker`.

- A try is waited for the peer's probe timeout plus the protocol's delay, and at least 200 ms.
- The backoff is half the time for which tries to that peer have been awaited in vain, and at most 1 s. So it does not depend
  on how many questions are open. A first draft counted from the first timeout, and one lost datagram slowed a question a minute later.
- A peer has 64 questions in flight. Callers with many wait while half of those are taken, so a Digest does not queue behind Lists.
- Services call `Deliver` themselves, because some answers are useful unasked. Headers are admitted whoever asked, and
  Heads count after their peer was found silent.

## What moved

| question | tries | what it needed of `ask` |
| --- | --- | --- |
| the overlay's Find, which moved first | | |
| Digest | 4 | `Patience`, a cap on one try |
| List for a claim | 1, then another peer | `Patience` in a start |
| List for a gap | 1 a second | `Interim`, an answer that does not prolong the wait |
| List for a version | 4 | `MayRepeat`, so that repeats keep to 100 Lists a second |

The first guess was that the shared timeout made the chain's caps needless. But a pause inflates the round trip up to the 3 s
limit, and the test of that case saw only two Lists.

The second wrong guess was that the code would shrink. It grew by 64 lines: a `Question` is as long as the due time that it replaces.
The gain is one limit for each peer, and repeats that come on time.

## What stayed

- **The fetcher's poll** was moved and moved back. Silence is its usual "no", so every poll of an unspread block waited the 200 ms.
  In the test of a sole holder, a node then had 12 of 16 blocks after 5 s.
- **A sentry's passed searches** have no timer: the asker's repeats drive them, and its budget pays. On `ask`, strangers could fill
  the window between a sentry and its private peer.
- **Describe, the check of an age, and Confirm** draw other peers for each try. Their clock belongs to the block, and not to a peer.
- **Seek** is a subscription that is renewed, and **Pull** belongs to congestion control.

## Measured

Random schedules of the fault suite, simulated, with the same seeds before and after:

| schedules | failed before | after |
| --- | --- | --- |
| 600 with small blocks (7000 to 7599) | 0 | 0, and one false alarm |
| 300 with full-size blocks (7600 to 7899) | 1: 7896f | 3: 7625f, 7647f, 7793f |

All four are late, by 0.2 to 3.6 s. Two fixed seeds became late too: 72001224f by 2.7 s and 82003208f by 0.05 s.
In those two and in 7647f the node had the headers and waited for bodies. No cause in the questions was found, and the counts are
too small to rule one out.

The false alarm was an early confirmation in 7295. The replica had synced the block 3 ms before its receipt for a later one left,
and the core reported that save 0.2 ms afterwards. The simulator allowed for this only for the receipt's own block. It now does for its predecessors too.
