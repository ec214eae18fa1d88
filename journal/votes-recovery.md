# Recovering votes, and delivering each once

Figures are simulated (`larklab sim`, seed 1).

## Tallies and filters

With a fifth of the nodes mute, the push can lose a third of all deliveries, and on a healthy network it
loses 0.4%. One mechanism had to be cheap at both. Only the last of these was built.

| option | why, or why not |
| --- | --- |
| announce each ID to a few peers | a table lookup for each vote and peer, even when nothing is missing |
| sequence numbers for each voter | at one vote a second, a gap shows a second late and a last vote never; needs state that survives a restart |
| invertible Bloom table | must be sized for a difference that ranges from one vote to all |
| **count and sum for each 131 ms, then a Bloom filter where they differ** | 6 bytes a slot when nothing is missing; 10 bits a vote otherwise, whatever the difference |

## Mute peers

free-riders, 1,000 nodes.

| design | delivered | worst node | served by recovery | vote p95 |
| --- | --- | --- | --- | --- |
| only lost echoes count against a peer | 99.9996% | 99.71% | 3.7 M | 1.18 s |
| **so does a tally that is not followed by votes** | **100%** | **100%** | **3.2 M** | **1.12 s** |

The hope was that this would also clean up the push, since polls favour the same peers as handoffs. It
did little for that: recovery still carries about a fifth of the votes, and their p95 shows it. Upper-hop
delegates are not audited.

Tallies first counted the votes that the application had rejected. With the new rule a voter could then
have had honest nodes benched by sending them invalid votes, so those now count in filters only.

## Small partitions

The checker found nodes on the small side of a partition missing each other's votes. Their tables stay
full of unreachable contacts for longer than a vote lives, so nearly every poll and handoff went nowhere.
A node whose polls go unanswered now polls up to 32 contacts a round, and sends its own votes to those
that answer.

| worst node | before | after |
| --- | --- | --- |
| 5% of 500 nodes cut off for 20 s | 97.1% | 100% |
| the same, one way | 89.6% | 100% |
| outages, 100 nodes | 96.2% | 99.64% |

## At most once

A vote's ID is the start of its signature, so nothing is hashed, and only checked votes are remembered, so
a forgery shadows nothing. Each slot is an open table with a byte of tag for each entry, dropped whole. At
5,000 votes a second from 5,000 voters a leaf holds 392 KB and spends 183 ns a vote besides the signature
(`BenchmarkLeaf`). The aim was tens of nanoseconds. In a 2,000-node simulation, where every access misses
the cache, the package takes about 0.75 µs for each delivery and a third of the run.

Clocks were the hard part.

- A floor that follows the wall clock and never falls would deafen a node for an hour after a brief jump
  of an hour. It follows the forgotten votes of other nodes instead. (That was not enough: see
  [votes-lease](votes-lease.md#the-floor-had-the-same-fault).)
- A vote from a fast clock could be delivered, and again after a restart that still lies before its
  time. Refusing the first 5 s after a start would lose votes, so delivery waits for the vote's time.
- A node cannot tell a clock that was wrong at its start from one that is wrong now. It trusts the first
  reading for a minute. What that left open, a hostile replay after the clock was set back to before the
  start, needs a mark on disk. There is one now: see [votes-lease](votes-lease.md).

### Why there was no mark on disk

This is the judgement at the first release, kept as it was written. It was wrong, and [votes-lease](votes-lease.md)
says where.

We looked at that mark and did not build it; the reasons are argument, not measurement. To be sound, a time
*M* must be on disk before any vote up to *M* is delivered, and a restarted node must refuse all up to *M*.
Say *M* is written *L* ahead. A node that restarts and reads a time within *L* before *M* cannot tell a quick
restart with a right clock from a clock that was set back. Its peers could tell it, but they are who lies.
So it must refuse, and every crash with a right clock costs up to *L* of votes, less the time it was down.

| design | cost |
| --- | --- |
| *L* of a minute, so written rarely | A crashed validator is deaf for up to a minute. An exact mark at a clean stop does not help a crash. |
| *L* of about a second | Loses next to nothing, but takes two syncs (file and directory) twice a second on every node, for ever. Votes then wait whenever a block's sync holds the disk for half a second, and stop on a full disk, unless the mark is skipped and the hole reopened. |
| A mark written afterwards | Free, and unsound: a clock that was set back runs through the seconds between the mark and the crash again. |
| Votes name a fresh nonce of each receiver | Sound with no disk, but a vote is signed once for all receivers. |

Any mark also makes lasting what a restart now cures: a node whose clock ran a day ahead and accepted one
vote from a voter with the same error would be deaf for a day. And a lost disk loses the mark.

The hole is narrower than the page used to say. Once a node has accepted any vote since its start, its floor
passes that vote and a later setting back is harmless (`TestOneVoteHeardSinceTheStartShutsOutAllBeforeItEvenOnANewDisk`).
