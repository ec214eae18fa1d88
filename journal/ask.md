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
- `InTurn` asks one peer after another, each with its own timeout. A peer that is gone, or has half its window taken, loses its turn.
  Otherwise one that announces hundreds of invented blocks could hold up the question about a real one.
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
| a page of a census | 1, and the next tally asks again | `HasRoom` |
| Describe | each announcer, and 2 at least | `InTurn` |
| the check of an age | 10 holders | `InTurn` |

The first guess was that the shared timeout made the chain's caps needless. But a pause inflates the round trip up to the 3 s
limit, and the test of that case saw only two Lists.

The second wrong guess was that the code would shrink. It grew by 64 lines: a `Question` is as long as the due time that it replaces.
The gain is one limit for each peer, and repeats that come on time. The last three rows did no better. They deleted two loops with their due times, and the list of
awaited pages. But the votes are only 14 lines shorter, the chain's intake is as long as it was, and `InTurn` has 65.

### The check of an age took three tries

`TestEveryVersionWithinTheCapSpreadsUnasked` heals a partition with a branch of 900 blocks on each side, many over a minute old.
The times are simulated, over twelve random sequences.

| design | time to spread, s |
| --- | --- |
| its own loop | 10.4 to 13.5, median 11.2 |
| a check takes blocks as they arrive, while their numbers rise | over 20 in the one run, with five times the Lists |
| checks are formed from the sorted wants, and a try that settles nothing stays open | 13.2 to 20.3, median 17.8 |
| an answer ends the try, and the series waits out the turn by itself | 8.3 to 12.3, median 10.3 |

Headers of a branch arrive in no order, which the first design did not expect. In the second, answered tries held the holder's window for
350 ms each. Only `Next` now ends a series, which is also the simpler rule.

With Describe and the ages moved, 300 random schedules pass (61000 on, 100 of them with votes). But 141003064, which was open and never traced, fails again: a confirmation is 36 s late.

## What stayed

- **The fetcher's poll** was moved and moved back. Silence is its usual "no", so every poll of an unspread block waited the 200 ms.
  In the test of a sole holder, a node then had 12 of 16 blocks after 5 s.
- **The votes' poll** was [moved](alternatives/recovery-as-questions.patch) and moved back. With it, 300 random schedules passed and votes were as fast, but three
  of the fault suite's fixed seeds failed. In 35044a and 72001224f a node was not ready for about 2 s too long, and in 81000579f relays sent 5.07 block sizes of the 5 allowed.
  All three pass with the polls moved back. The cause is not traced, and may be chance: 35044a and 81000579f were open before, and may pass by timing alone. One guess is that polls go on through an outage, and raise the backoff that
  the chain's questions then inherit. Another is that a timeout between rounds makes a peer suspect sooner.
- **The votes' fetch** is in the same patch. With it moved and the polls not, `hostile-third` lost 2 and 41 deliveries of about 1.5 million on two of the seeds 41001 to 41009.
  Without it, none was lost. The likely cause is the backoff: a mute peer answers polls, but `ask` saw only its silence, and so waited up to 1 s of a vote's 5 s.
- **A sentry's passed searches** have no timer: the asker's repeats drive them, and its budget pays. On `ask`, strangers could fill
  the window between a sentry and its private peer.
- **Confirm** goes to four or more peers at once, and a replica answers when it has saved the block, however long that takes. Its pauses grow to 30 s,
  and three of a key's 4,096 pending blocks are chased at a time. That clock belongs to the key, and `InTurn` would replace none of it.
  [Sending each Confirm as a question](alternatives/confirm-as-question.patch) adds lines and deletes none. With 100 nodes it changed neither the blocks' p95 nor the
  publishes confirmed in `larkspur`, `fast-chain`, `outages` and `home-producer`. In the last, 80 tries timed out with no node down, and each counted towards its peer's backoff.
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

### The votes' polls and fetches, while they were moved

Simulated with 150 nodes for 30 s, on seeds 41001 to 41003. Every vote was delivered, before and after. A fetch from a near peer that
is mute was given up after 200 ms, in place of a probe timeout and 120 ms. We expected that to show among hostile peers, and with both moved these seeds did not show it.

| scenario | vote p95 before, s | after |
| --- | --- | --- |
| `hostile-third` | 1.50, 1.39, 1.63 | 1.46, 1.36, 1.41 |
| `free-riders` | 0.49, 1.12, 1.20 | 0.43, 1.25, 1.20 |
| `bad-links` | 0.47, 0.48, 0.54 | 0.45, 0.52, 0.54 |
| `quick-restarts` | 0.47, 0.45, 0.50 | 0.44, 0.46, 0.48 |
