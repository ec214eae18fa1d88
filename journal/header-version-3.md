# Header version 3, and blocks of 32 MiB

Designed, built and measured by a model.

## The problem

Three things needed a new header, and a network should have to switch only once.

- The header covered the parity, so nothing left a producer until all of it was coded.
- [A key could hide a block](bugs/lookalike-on-a-node-without-the-first.md) from a reader behind a short name.
- Two replacements of one number had no order, so [a reader that moved](bugs/moved-reader-misses-corrected-label.md) could get the earlier label.

Version 3 appends 16 more bytes of the parent's lineage and a 4-byte revision, and lets the parity root be zero.

## A wrong guess: a longer lineage ends lookalikes

The plan was "at least 128 bits in the header". That alone changes nothing, for two reasons.

1. The short name is in the position, whose 18 anchors have 4 bytes each, whatever the header has.
2. Nodes take every version, so a hostile key goes on signing version 2.

| option | a key needs | cost | |
| --- | --- | --- | --- |
| A longer lineage in the header only | 2^16 hashes | 16 bytes a header | No gain. |
| Anchors of 16 bytes | 2^64 | A lineage of about 430 characters; cursors cut from about 13 producers on | Computed, not built. [8 bytes](alternatives/whole-anchors.patch) had been too long. |
| Anchors keyed by the position's own last block | 2^32 | Every anchor changes with each block, and the position lacks the lineages for that | Cannot work. |
| Salted anchors, for blocks of version 3 only | 2^16, by signing version 2 | None | No gain. |
| **Salted anchors for all blocks, once the switch is on** | luck, about 2^-30 a pair; or 2^32 hashes by signing version 2 | below | Taken. |

So the switch turns on two things, since both need every node upgraded: the header, and the salt. A position does not say which of its names are salted.
A node tries the plain, the short and the long kind, which is safe because the key can aim only at a name that the position really has. So a position gains its salt in mid-stream, with no repeat.

A child of version 2 names only 8 bytes of its parent, so it could not be matched with a name over all 24. Its reader would have seen a fork wherever the switch was turned off and the parent had expired.
The end of the reader's branch therefore has 4 more bytes, over the short lineage.

**Failed:** to stay within 130 characters, salted positions first kept 5 near anchors in place of 8. A run of the existing tests with the switch forced on showed that this broke
"nothing comes again if you took up to 8 blocks of the lost branch". Applications must store 1,600 characters after forks anyway, so the text grew instead.

| by itself | version 2 | version 3 |
| --- | --- | --- |
| A lineage at block 20,000, characters | 125 | 136 |
| A stream's event, µs, real, three runs on a busy machine | 8.5, 7.4, 8.2 | 9.1, 8.9, 10.1 |
| `larkspur` p95, s, simulated at 150 nodes without votes, seeds 1 and 2 | 0.405, 0.375 | 0.401, 0.373 |
| its upload | 1.31, 1.37 | 1.35, 1.39 |
| `small-blocks` p95, s, likewise | 0.300, 0.306 | 0.299, 0.306 |
| its upload | 1.79, 1.82 | 1.79, 1.85 |

## The short lineage is the start of the long one

The other way was a second hash beside an unchanged short one. Then two headers could agree in the short lineage and differ in the long one without any attack, and code that
compares one would contradict code that compares the other. Now the same bytes under other links have another lineage, which the chain has always had to handle.
A producer avoids it where it can: bytes that have had a place get their old links back.

## The root stays as it was

Receivers hash each shred, and then the body. [Leaving out the second](relay-profile.md) saved 4 to 16% of a relay's CPU. But the API's `hash` is the body's SHA-256, a producer can sign a wrong one,
and no node may show that. Leaves of SHA-256 midstates would check both in one pass, since a shred is 18 of its blocks. They would double each manifest's digests, which is 1.4% more bytes, and change every proof.
That was not built. Unsigned midstates beside the proofs make the second pass parallel, and need nothing of the header.

## Retries across the switch

A guard signs a number again only for the same bytes. If it has signed version 2, the answer is lost and the file then says 3, the retry would be refused. Teaching guards both forms cannot work,
since their records hold only digests, and outside signers have rules of their own. So the node asks again in the version of the key's latest header. It never guesses version 3: one failed call would then stop every node that is not upgraded.

Two mistakes showed on the way. The second call was charged to the rate limit again, so a key with a burst of one block could never have got through. And the second refusal was reported, which told the application to replace a block that a plain retry would have signed.

A key whose first header of version 3 is signed and lost just before the switch is turned off still gets `ErrSigned`, and has to replace that number.

## Sizes

- A burst had to fit the largest block. Deriving it from 32 MiB would have doubled it for every slow network, and deriving it from the file would make nodes disagree during a reload. It now fits 16 MiB, or the block at hand.
- Four of the longest headers no longer fit one datagram, so an answer is cut by size.
- A retry of a block from before the limit was lowered must work, and an oversized block should be refused before it is read. The store's largest header of the key settles both.
- `977975b4` would take the new records for damage, and its node might then use their numbers again. So a store takes format 3 with the first such block.

## On real processes

Five nodes of `977975b4` ran with two keys that published all the time, one through a guard and an outside signer that reads the old offsets. A reader moved to a random node every 0.7 s.
Four nodes were upgraded one by one. The switch was turned on with the fifth still old, which was upgraded 9 s later. The signer's node was killed twice, and the switch was turned off and on again.

All 372 blocks were on every node, and the reader had each once, with no other event. The old node refused the file, and its peer had the note `outdated_peer`. The old release refused an upgraded store.

Then 32 MiB went through the command and HTTP, plain, chunked and streamed, and came back from every node. The unstreamed ones were confirmed in 0.57 to 0.72 s, with all five nodes on four busy cores.
One byte over 16 or 32 MiB was refused in 0.05 to 0.19 s. `publish --stream` says so only when its input ends.

## Random schedules

| schedules | run | failed |
| --- | --- | --- |
| `-headers`, from 9000 | 100, and 200 on a later commit | 9017x in the first, and 9112x in the second |
| `-headers -wide`, from 9500, on the usual links | 30 | 4 |
| the same, with links of at least 200 Mbit/s up and 1,000 down | 30 | 0 |
| `DeliveryThroughHeaderSwitches` | 40 | 0 |
| `RandomTrees` in version 3 and in both, with a salt for each node | 60 of each shape | 0 |

9112 is as late without the switch, behind disks that take 0.29 s for a sync. In 9017x a confirmation took 10.06 s after 74 lost blocks were replaced. It passes without the switch, and passed with it on the later commit.
Its time went into the search for a replaced predecessor, as in [other such seeds](bugs/untraced-fresh-schedules.md). That it has nothing to do with the header was not proved.

Three of the four wide failures were late blocks, at 11 to 18 s. One copy of 32 MiB takes a 20 Mbit/s uplink 13 s, and the checker allows 10 whatever the size. So those schedules now get the links that a wide chain needs.
Two of them were catch-ups after a partition, and how far they were above the links' limit was not worked out.

The fourth looked like a loss: many nodes found a saved block damaged. The simulated bit rot had hit the file into which it was being written, a second before its save, and the checker knows only of rot in saved blocks.
The nodes found the damage and fetched the block again. Rot now passes over a segment that was never synced.

## What is left

- A key that signs version 2 after the switch can still give two histories one lineage, for 2^32 hashes. A search with distinguished points found such a pair in 2.4 billion tries, five minutes of four cores.
  A reader gets both blocks in version 3, and misses one in version 2. Only a release that refuses new headers of version 2 can end that.
- Datagrams name a header by 64 bits, and `[[retired]]` a lineage. To match somebody else's takes 2^64 hashes.
- A position keeps its salt for good, so a key that has seen one can aim at that reader.
