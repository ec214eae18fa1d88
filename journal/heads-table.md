# One table of heads

Its quorums and timers were replaced: see [quorums](quorums.md). It replaces the designs of [readiness](readiness.md), [lost-disks](lost-disks.md) and the first half of
[confirmation](confirmation.md). Figures are simulated unless marked.

## The problem

A node asked its peers what they held in three ways, each with its own quorum. It inferred the size of its network, and which
side of a partition it had been on. Each guess had a case that gave a wrong answer: a number signed twice, a node ready while
five minutes behind, a visitor that stalled a network of three for good. Under a checker that allows only the promises' own
excuses, about one random schedule in four failed.

## The table

| option | cost with 10,000 producers | |
| --- | --- | --- |
| Every peer's every head | 10,000 entries for each peer, sent again and again | ruled out on paper |
| 64 fixed sums, as before | A differing sum covers 156 producers, and a datagram holds 50 heads. | ruled out on paper |
| **Sums over 16 parts of a range, split on demand; keep only where the peer is ahead** | Two small datagrams when nothing differs. | built |

A joiner among 100,000 listed producers, of which 10,000 had published, was ready after 21 s, or 26 s if their blocks had all
expired. It sent 3 MB of requests. Idle, it then sent under 700 bytes a second
(`go test ./internal/core/chain -run ManyProducers -published 10000 -v`).

Three things would have kept the sums of honest nodes apart for ever. All were found by reading, not by a run:

- A node that has pruned a last block and one that has not. The fingerprint is now that of the header.
- Removed producers that a joiner never listed. They leave the routine sums once their blocks are gone. Leaving them out
  altogether would give a joiner that does list one silence in place of a gap, so sweeps and changes of the lists include them.
- A stale claim in a network so small that its rows never leave the table. It goes when a later answer omits the producer.

## Being behind

The first plan was to age each claim at the asker. That needs the same peer twice, 10 s apart, and can take 20 s. The head now
says what its sender held 8.5 s ago, so one answer is enough and the table needs no history. No node asks which side of a
partition it was on: it is behind if most of its peers say so.

For blocks above a hole we first used the node's own wait. Peers that had the same holes then made it unready for blocks that
none of them had, and all nodes flapped while a corrupt producer dripped its blocks (seed 101204). The head now carries a count.

We first took a producer that the list lacks as only worth a note. With a single producer the node then stays ready and gets
nothing, which was 7 of the 24 failures in 500 schedules. It now counts like any other lag.

## Who makes a quorum

| we tried | what happened |
| --- | --- |
| Three ready peers, always | On paper: a network of three that has had three visitors can never restart one node. Two are enough if `confirmations` is 2. |
| A majority of the overlay's remembered addresses | They include peers lost a day ago, and a node that never got ready remembers a single seed (2084). Keys are now kept in the store, and only while ready. |
| Remember only peers proven reachable | In a small network only visitors get proven, since only they meet strangers. Four live nodes waited for good (1604). |
| Count the node itself always | A node behind NAT got ready with two of five (1121). |
| Always need one answer | A network's only seed never started. Scripts start it first and wait for it. |
| 1 s for callers | With 34 of 37 disks wiped, the seeds were ready before the survivors had called (2109). Without memory it is 2 s, which a new network pays once. |
| No wait after three ready peers | Every test and schedule passed, but real processes in a quiet network did not: a producer wiped as a partition healed was ready in 0.1 s, before anybody had called its three replicas again, and signed a confirmed number twice in 3 of 30 tries. Load had hidden it, since catching up takes a second. Such a producer now waits 4 s. |

Asking a sample was not enough either: a confirmed block may have three holders. Every start now ends with a sweep of all
contacts. It comes after catching up with a panel, when the sums are nearly equal; first, it would cost a joiner 250 KB from each of 200 peers.

Our own refusals first counted against a claim. A node on a full disk thus let its peers' claims expire, and got ready without
their blocks (2001300, full size). And sparing any producer that was over its rate spared an honest one whose backlog had been
listed before the quorum (870886).

## Numbers

A key used to sign the number after the last block before its first hole. That is what reused a number after damage. Now the
highest header decides, and a hole needs the operator. Two choices:

- Publishes go on above a fresh hole for 6 s. Refusing at once would stop a producer for each rotten block, which its peers
  replace in a round trip.
- A record goes out on confirmation, not on signing. Earlier, every producer that died between its header and its body, and
  lost its disk, would need a replacement. Confirmation does not wait for recorders, because anybody can grind a key to be one.

A claim never delays a key that has found its place, or any stranger could stall a producer by repeating one.

## Rejected blocks

Delivering a producer's later blocks past a rejected one needs a new event in every stream, and nodes may disagree on it.
So the stream waits, and the producer may replace a block that is not confirmed. An application should reject only what no honest producer signs.

## What it came to

| schedules with small blocks | wrong or stuck |
| --- | --- |
| before | about 25% |
| first version, seeds 1000 to 1499 | 24 of 500, late blocks included |
| last version, seeds 880000 to 881999 | 1 of 2,000 |

The checker and its scenes changed between those rows too. The package did not shrink: it went from 3,300 lines to 5,000, of which
signers, validation, former producers, recorders and limits are new. Mechanisms did: one exchange, one kind of claim, one sweep.
