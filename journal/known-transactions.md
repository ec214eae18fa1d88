# Known transactions

Figures are simulated unless they are marked real. Times are a p95 in ms, and upload is in block sizes for a node.
**The lab fills the pools for free**: the transactions' own traffic is in no figure here.

## The problem and its roofline

A DSL line of 50 Mbit/s needs 240 ms for 1.5 MB and 960 for 6 MB. At 2,000 nodes the push took 434 and 1,332, so little was left
to gain unless fewer bytes move. Nodes hold most of a block's transactions already.

Relays pass on stripes that they cannot decode, and each member lacks other transactions. Only parity is of use to all. How much a node
needs depends on how finely it can decode. These are counted from random transactions of 100 to 700 bytes, as shares of 1.5 MB:

| transactions missing | whole shreds | columns of 128 bytes | of 64 |
| --- | --- | --- | --- |
| 10%: the private ones alone | 0.33 | 0.14 | 0.14 |
| 14.5%: the mean node of `mempool` | 0.46 | 0.20 | 0.18 |
| 36%: a surprise | 0.80 | 0.45 | 0.41 |
| 52.5%: half private | 0.93 | 0.62 | 0.59 |

So the DSL line needs 48 ms in place of 240, or 149 with half private. What is left is distance: the path through three relays,
which took even a cloud node 250 at 400 nodes.

The lab scatters the private transactions among the others, which is the harder case. Each gap costs about one column more than its length.

## The design

**Parity first, for the whole block.** The first sketch had three classes: private data, parity, known data. Scattered private transactions
leave no stripe wholly private, so the first class is empty. The order is then one rotation, and to each member the block is
a smaller one under the old rules for surplus, pacing and top-ups. With beta 1 there is no parity, and no head start.

**The list travels inside the block's own stripes.** The prototype pushed it as a second object. That needs its own handoffs, acks and upload bound,
and made a network of cold nodes 13% slower, with half as many sends again. As coded pieces behind each manifest it costs cold nodes 4%, and no further sends.

**An outline in every manifest** tells a relay the order and each member's share before any list has come. Its 92 bytes are 0.5% of a stripe.
The key signs it in a second call, so a guard or a store sees nothing new.

**Older nodes are leaves.** An older relay takes parity for spare, and audits data stripes that are not coming. So none is handed a stripe while there is a
choice, and a producer sends no list if over a quarter of its contacts are older. That quarter is from arithmetic on the relays' load, and was not measured. Two real nodes of the
first release among nine new ones got ten blocks of ten, and the new ones kept their head start.

**The simulator decides as a node does.** Every node decodes the real list, hashes its pool's IDs and counts the holes in each column. Only the last step is stood in
for, by comparing the known bytes with the body. A test gives some nodes the real decoder, and the run comes out the same.

## Results

2,000 nodes, the worst of seeds 21 to 23, which were not used for tuning. There are no votes, except with rounds.

    larklab sim scenarios/mempool.toml --nodes 2000 --seed 21 --set warmup=9s --set drain=3s --set votes.rate=0

| | plain | with the list | upload | target |
| --- | --- | --- | --- | --- |
| `mempool` | 437 | 314 | 0.58 | 320, 0.6 |
| 6 MB, five blocks | 1,332 | 526 | 0.52 | 550, 0.6 |
| Half private | 437 | **376** | 0.96 | 350, 1.0 |
| `surprise = 0.4`, seed 21 alone | 437 | 345 | 0.85 | 481 |
| Every node cold, seed 21 alone | 437 | 453 | 1.39 | 481 |
| A round: its median, and its p95 | 576, 636 | 472, 558 | 0.58 | 520 |

Each plain figure is of one seed, with an upload of 1.3. At 400 nodes and seed 21:

| p50, p95, upload | plain | with the list |
| --- | --- | --- |
| `dead-delegates` | 326, 463, 1.49 | 212, 309, 0.66 |
| `hostile-third` | 504, 789, 1.80 | 323, **922**, 0.87 |
| `home-only` | 710, 830, 1.30 | 425, 516, 0.58 |
| `home-producer` | 883, 966, 1.23 | 369, 460, 0.51 |

On three other seeds, of 30 s each, `hostile-third` went from 806, 828 and 826 to 696, 695 and 564. On those, 1 to 17% of arrivals still lacked the list when the push ended, and such a node
begins to pull the whole block. A way to pull the list might mend that, and was not built.

Of 300 small random schedules with pools, none failed. Of 290 full-size ones four did, which is the rate without pools. All four were late to be ready, and two of them fail without pools too.

## What each choice gains alone

**How often the list is sent.** `hostile-third` at 400 nodes, where a plain publish took 853:

| | p95 | upload |
| --- | --- | --- |
| 1.25 lists to a member, of 3 that are coded. With no list at the end, ask for the whole block. | 988 | 1.12 |
| The same, but top up and pull as usual | 998 | 0.92 |
| 2 of 5, spread over more stripes | 734 | 0.75 |
| **3.5 of 6** | **691** | **0.70** |
| 6 of 10, on fewer stripes | 687 | 0.65 |

Holding the pull back for a top-up's list, or learning the loss faster from the small sample, did not lower the p95 on three seeds.

**The margin on a node's usual lack.** At 2,000 nodes, 0.02 of the listed part gave 286 for an upload of 0.54, and 0.05 gave 278 for 0.56. It does more than spare round trips: a node takes the first
stripes that come, so a margin cuts off the slowest paths.

**Half private** is the miss. A node needs about 50 stripes, and an upload of 1.0 leaves few to spare. At 2,000 nodes, from 365:

| | p95 | why not |
| --- | --- | --- |
| Nearer last-hop relays | 363 | `hostile-region` goes from 532 to 566. |
| And nearer, faster upper relays | 359 | `hostile-third` goes from 691 to 1,066. |
| A steeper weight on the uplink | 362 | It puts more on the class that can fail together. |
| Earlier redirects, and fewer urgent stripes in the tree | 369 | |
| A margin of 0.1 | 360 | The upload is 0.99, and that of `mempool` is already near its limit. |
| The private half in one piece | 348 | That is another workload. A producer that can order its block so gains it. |

Columns of 64 bytes with a margin of 0.2 took another seed from 374 to 360. The vector decoder works in rows of 128, so that would need the slower library, and it still misses.
Most of these are switches in `known-transactions-switches.patch`, set as in `X="near=0.3 upper=4"`.

**CPU**, real, on one core of a busy machine:

| | ms |
| --- | --- |
| Making the list of 1.5 MB | 0.3 |
| Rebuilding and hashing 1.5 MB and 6 MB from parity alone | 2.0, 8.9 |
| The same in columns, with 85% known | 2.9, 14.5 |
| Matching a pool of 100,000, with AES for the short IDs | 10.3 |
| With SipHash | 9.1 |
| And a filter before the map | 5.8 |

The simulator charges 6 ms for each lookup, and twice the usual time for such a rebuild.

## Wrong guesses

- **The hash would be the cost of matching.** It was the look in a map.
- **A late list means a cold node.** It mostly means lost stripes. Taking it for a cold pool made the node ask for whole blocks for a while after.
- **Audits would be safe if they kept to the stripes that all need.** On nine real nodes on loopback, the producer blamed an honest delegate nine times in 40 blocks, and never with plain blocks. A node was done so early
  that its Done withdrew audited stripes. A witness on one site now accuses only if it had to wait, and the count is zero.
- **A flight's duties can always be pushed again.** Not once it has shed its shreds: a late Need made the node panic. So did a rebuild before any shred had come.
- **One more byte in each manifest is nothing.** It took the worst block of one `overload` seed from 3.1 s to 4.7, which shows how much that figure owes to chance. The new fields are now left out at their
  defaults, so a plain publish has the same bytes as before.
