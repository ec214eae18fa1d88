# Confirmed versions that some streams never got

A tester (a model) checked real processes against the promise that every stream hands over a confirmed block.

## A sibling below a node's base

Blocks 1 to 30 were 75 minutes old. One node had pruned them, and a new one began at 31. Replacements of 10 and 30 were confirmed by the
nodes that still held those numbers. A reader at 30 on either of the two never got them, and saw no gap or note.

The cause: a node judged a block by its number, and nodes disagree on which numbers are retained. A joiner begins at 60 minutes, and others prune at 90.

| option | outcome |
| --- | --- |
| Give no receipt for a sibling of a number that is past the window | My first plan; not built. No margin is enough: a sibling confirmed at minute 59 misses a node that is cut off until minute 91, and has pruned the number by then. |
| Take any pushed replacement | Not built. A push has no age, so anybody could replay old ones at any time, and a node that was away would still miss it. |
| **Judge a sibling by its own age** | Chosen. A node under a checkpoint already did, so the change removes that condition. No message changes. |

Two more parts make it spread. Forks with a version inside the window are compared whatever the two bases are. And a lone replacement below the base
counts as a fork, so it crosses nodes that have all pruned its number.

| reader at 30, on real processes | confirmed blocks missed before | after |
| --- | --- | --- |
| on the pruned node | 2 | 0 |
| on the new node | 2 | 0 |
| a consumer on the pruned node | 2 | 0 |

**What failed.** The first build kept siblings alive: in seed 30 of `TestDeliveryThroughRandomFaults` nodes pruned one and fetched it again. An age past the window
that no claim backs was cut to 10 s, which protects joiners from a false age. Below the base that made an expired block fresh, so there the age now stands.

**What remains.**

- Nodes of earlier releases take nothing below their base.
- A number that is used again without `replace` reaches a pruned node only from a peer that holds both versions. Were every lone block below the base a fork,
  one false age would bring expired history back to the whole network.
- A header has no time. So a liar can bring back an old replacement, and, while a node's forks differ from a chosen peer's, any old block on that node.
  That is charged to the key's rate and to the room below the base, and readers get a marked repeat.

## More versions than spread

A key on two nodes confirmed ten replacements of one number on each side of a cut. After the heal, two streams lacked 5 confirmed blocks each, with no note.
One bound, 16, served both for signing and for spreading, so it left no room for a signer that could not be seen.

| option | outcome |
| --- | --- |
| No bound but the key's rate and share | Not built. Disk stays bounded, but each save compares a number's versions with all of the next one's, and an answer lists 48 headers with no way to ask for the rest. |
| Exempt confirmed versions | Not built. Receipts are unsigned and keys are free, so a key could call all its versions confirmed. |
| Sign fewer, say 5 | Not built. It refuses what works today. |
| **Sign up to 16, and spread 48** | Chosen. Three sides can each use all their replacements, and a full set still fits one answer. |

Any bound can be passed by enough sides, since none can tell that the others exist. So a node that holds a full set says so, in the note `too_many_versions`.
It cannot say whether a further version exists: all full sets have one fingerprint, or nodes would compare them for ever.

## A sibling that expires while its reader is away

A reader left at 10. Replacements of 5 and 9 were confirmed and expired. The reader came back and got 11 and nothing else, though a peer still kept both.
An expired block leaves a hole in the numbers, and an expired sibling leaves nothing.

| option | outcome |
| --- | --- |
| Warn every reader whose last block has expired | Not built. A position has no time, so each reader of an idle key would be warned at each reconnect. |
| A `gap` | Not built. A gap ends the stream, and a position has no way to say that it has passed one behind it. |
| **The store remembers pruned branch ends; a stream tells a `conflict` and seeks the block** | Chosen. Conflicts may repeat, so positions do not change. On real processes the reader missed both before, and got both after. |

The stream does not wait for the search, since a wait could keep a full disk full. Eight ends are kept because a position names no more.

**What remains.** Once no node remembers a sibling, a run with it and a run without it leave the same headers and the same position, so no stream can tell them apart,
and with bounded disk every node must forget at some point. But a node that joined later could ask the peers that still remember. That was [built later](expired-forks.md).
