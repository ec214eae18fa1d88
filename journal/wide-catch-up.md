# Catching up on the wide chain

All figures are simulated, and were made by a model. The *small run* is `wide-chain` at 40 nodes without votes. A fifth are away for 4 s and miss about 150 MB,
and a fifth are mute. Its figures are the mean time from a gigabit node's start to its last missed block, and the datagrams that all downlinks' queues dropped.

## The limit

A gigabit carries 115 MB of blocks a second, and the chain takes 37, or 42 with the push's surplus. So 150 MB need 2.1 s, and the start 0.15 s.

That assumes that holders can send at any time. They cannot: a push fills the relays' uplinks for 0.5 of each 0.8 s, and catch-up gives way to it by 64 to 1.
So the node has 0.3 s of each slot, or 35 MB, and needs 3.4 s. The rest belongs to the push. To take more from the holders would slow everybody's live blocks.

## What a trace showed

A throwaway build logged each catching-up node's pace, arrivals, drops and requests every 100 ms.

| seen | cause |
| --- | --- |
| 15 to 20 MB were asked for and had not come. Then the link overflowed for 200 ms. | The pace spaces requests. All holders kept their answers back for the same push, and sent them together. |
| Five blocks were under way at once, and all ended late. | A holder read a whole block to send any of it, so each block was kept to few holders. |
| Pushes were refused, and one block was pulled 1.25 times. | Catch-up's assemblies used up the room for pushes, and lost their own to them. |
| The pace fell to 390 Mbit/s on a sound gigabit. | Every answer waited, which was taken for the node's own queue. It was the holders'. |
| Some nodes began at 100 Mbit/s, and turned pushes away. | The simulator forgot a link's rates at a restart. Real nodes keep them. |

## Serving by an index

A holder read a block, hashed it twice and kept it for 2 s, whatever it was asked for. The prototype's real nodes allocated 7.7 GB to send 0.45.
Now a node keeps each block's tree above the stripes. It reads the stripes that are asked for, hashes their shreds for the proofs, and compares the result with the tree.
So the work is in proportion to what is sent, and a damaged disk still gets no honest node banned.

| option | for 32 MiB | verdict |
| --- | --- | --- |
| more bodies in memory | 32 MiB | It cannot cover an absence within 700 MB. |
| the whole tree | 520 KB | The shreds must be hashed anyway, to check the read. |
| **the tree above the stripes** | 64 KB | 16 MiB cover 200 s of the wide chain, and three hours of the reference one. |
| that tree on the disk | 0 | Not built: it needs a new format, and spares only the first read after a restart. |

The asker's rules for sparing the holders' disks went with it: `sparing`, `warm`, `wellServed`, `readCost` and `shareAfter`.
Holders of the last release still read whole blocks, and more of them now do for each.

## Each change

Each row adds to the one above. Seed 1.

| | time | drops |
| --- | --- | --- |
| before | 4.06 s | 138,000 |
| blocks that are being pulled do not count against pushes | 4.01 | 150,000 |
| no sparing, so blocks end in order | 3.70 | 109,000 |
| no requests while over 30 ms of the link are overdue | 4.02 | 55,000 |
| *the first row again, with rates that outlast a restart, as on all rows below* | 3.62 | 136,000 |
| the three changes, and no cut of the pace in a span that is mostly push | 3.75 | 30,000 |
| answers that will meet a push count as overdue | 3.77 | 16,000 |

The second row gains nothing here. At 60 nodes, 1,742 pushes had been refused before it. **The bound trades about 4% of the time for nine tenths of the drops.**

The bound is a guess at the downlink's buffer, which nothing measures.

| form of the bound | result |
| --- | --- |
| 30 ms of the link alone | From 16 peers of 20 Mbit/s, DSL was filled to 71%, not 80. Slow holders need a queue. Hence at least 1 MiB: the scenarios' buffers are 0.9 to 2.5 MB at any rate. |
| 15 or 20 ms | A third to a half fewer drops, and 0.2 s later. |
| all answers count during a push | With a round trip of 550 ms, each push stopped the pull for that long: 11.96 s for 46 MB, not 10.67. Now they count up to the push's size. |
| one window over all requests: the path, the buffer, less the push | The best on that far link, 10.45 s, but twice the drops on the wide chain, since a stalled path is empty. |
| **overdue answers, within half a round trip at least** | 10.72 s there, and 14,000 and 22,000 drops on seeds 2 and 1. |

## After the push became faster

With the push at 0.5 s from publish to saved, it fills a gigabit while it lasts, and the drops came back. A returning node also pulled the block that was under way at its start with 25 MB in flight, into the next push.

| each on top of the last, seeds 2 and 3 | time | drops |
| --- | --- | --- |
| as above | 3.48, 3.11 s | 63,000, 91,000 |
| live blocks keep to the bound too | 3.40, 3.12 | 47,000, 48,000 |
| **during a wide push, what arrives counts double** | 3.54, 3.14 | 34,000, 37,000 |
| the next block is expected one interval after the last (not kept) | 3.16 on seed 3 | 32,000 |

The pace had taken what the push left of the link, but a push that is being dropped seems to leave some.
**The link still overflows,** by about 4,500 datagrams for each returning node, or under 2% of what it gets. The node runs at 100% of a link with a buffer of 20 ms, by an estimate that can be a tenth too high,
and a far holder's answers are under way for 100 ms before a push shows. A pace of 90% should end most of it, for about 0.3 s more. That was not tried.

## What failed

- **Near peers as extra sources**, for a shorter loop: 4.24 s against 4.14, with the same drops. At 40 nodes nearly all peers are sources anyway.
- **Booking a push at the last one's peak rate.** It halved the drops, as counting the answers that will meet it does, with a meter more.
- **Deleting the draining of a queue,** which the bound seemed to replace. Catch-up on DSL was 1 to 3 points faster, but the wide chain had 34,000 drops for 14,000.
  On the far link its 0.8 s were too quick, and it idled the link after each queue. It now takes three round trips: 10.93 s became 10.45.

[The switches](alternatives/wide-catch-up-switches.patch) are kept.

## The round trips of a repair

A repair took a Seek, 16 shreds on trial, and the rest. These runs have 200 nodes on the reference network, on two seeds each. The figure is the mean time from the first request to the last shred.

| | a random third mute | the fastest third mute | Pulls |
| --- | --- | --- | --- |
| before | 119, 126 ms | 526, 470 ms | 1 |
| [Pulls on a guess](alternatives/pull-on-a-guess.patch), sent along with the Seeks | 111, 108 | 518, 470 | 1.4 to 3.9 times as many |
| a trial of an eighth of what is missing | 93, 111 | 562, 467 | about as many |
| both | 116, 99 | 543, 464 | |

We expected a third less. But the holders that are chosen are 25 to 50 ms away, so a round trip is little, and with the fastest third mute the uplinks are the limit.
The guess was not kept. The trial is now a sixteenth of what is missing, since 16 shreds are nothing of a wide block: the small run's p95 fell from 1.21 to 1.17 s on one seed.

## The budget of unanswered requests

Hedges and repeats take a token. First tries do not, since the pace bounds them. Nor do Seeks: silence is their usual answer, so one header without a body would use up the tokens for pings.
We tried to send only four Seeks while no token is left. The runs are `shared-links` at 160 nodes, with 3,000 packets a second and a queue of 100 ms, on two seeds.

| under the budget | p95 | upload |
| --- | --- | --- |
| nothing | 2.14, 2.89 s | 2.51, 2.55 |
| **hedges and repeats** | 2.66, 2.74 | 2.47, 2.48 |
| and the Seeks after the first round | 1.97, 3.49 | 2.54, 2.70 |
| and all Seeks | 2.28, 4.95 | 2.47, 2.54 |

With few Seeks the slowest tenth of the repairs took over 2 s on the second seed, not 0.75. **The budget shows no gain in time here,** within this noise. It cuts the repeats by a third.

## Schedules that moved

None of these counts as fixed or as broken by the changes: each but 50379f has passed and failed on builds that differ only in timing.
The first three flipped with almost every change of the core, so they are now among the schedules that pass only by timing.

| seed | on the first build | trace |
| --- | --- | --- |
| 77300016f | passes | On 2 Mbit/s, two late blocks that were half here went before the one that could have been in time. |
| 77300033f | 1.1 s late | On 2 Mbit/s the block takes 6.7 s. The end of an older one takes 1.3 s, and the push's first stripes 0.5. The link then idles for 0.7 s each of the three times that its holders stop. |
| 210200f | 1.7 s late | With 9% loss at each end, the downlink's gauge keeps a node to 22 of its 100 Mbit/s for 9 s. The pull fills that. |
| 50379f | still late | Some blocks have one holder, on 20 Mbit/s. All ask for the oldest blocks first, so it idles for the first seconds, and then needs 9 s. Asking for rare blocks first was not built. |
| 2028 | still late | It passes on the last build. Nothing was done about its cause, so it is among those schedules too. |
| 2034, 63000189 | pass | They failed on one build: a start's three waits of 5 s beside a corrupt holder, and seven relays that were the first holders of a corrupt node's block. |

## A refused old block is sought

`TestRejectedBlocksBetweenAcceptedOnesReachFewDisks` began to fail: a confirmation took 3.8 s, where it had taken 2.8 and may take 3. Its producer runs out of budget while four keepers fetch each body from it.
We blamed the 2 s before it polls, but [polling at once](alternatives/producer-polls-at-once.patch) gave 3.9 s. A trace showed that two keepers had the block within 0.7 s, and that the others never asked them.
An old block was asked only of its claimants and the extra sources, and those had lost their places for lacking earlier blocks. Now it is sought like a live one once it is refused and stuck. The slowest confirmation takes 2.3 s.

## Mechanisms that were switched off

Eighteen were switched off, [each alone](alternatives/pull-ablation.patch) under the package's tests. Eight then failed a test that measures their gain, and stay. The other ten were switched off in groups,
over repairs under a mute third, the far joiners, three cases of `BenchmarkCatchUp` and six slow or lossy schedules.

| off | what moved | verdict |
| --- | --- | --- |
| A partial holder is not asked for gaps. A busy holder that answers promptly keeps its window. | Nothing beyond noise in those. | deleted, and [put back](sweeps-after-the-redesign.md#regressions) |
| An answer behind a push does not time its peer. The least window relearns its round trip. | DSL with 5% loss: 69.5% of the link, from 72.1. | kept |
| The pace runs a tenth ahead. Both rules that turn a push away for an earlier block. | A buffer of 20 ms: 74.6%, from 76.9. 99300677f is 2.3 s late. | kept |
| The window's cut for loss, the rotation of extra sources, and patience with a node's own blocks. | With the first two rows also off, the slowest live block behind that buffer took 1.28 s, from 1.13. | kept, and not told apart |

Seeks to far contacts are now drawn beyond the neighbourhood, since thinner tables are mostly neighbours. At 300 nodes that changes no figure, and it was not measured on more.

## The result

The runs of seed 9101 were on builds a little before the last.

| at 500 nodes | late arrivals, seeds 9101 and 9102 | slowest catch-up |
| --- | --- | --- |
| `fast-chain-faults` | 1, 0 | 10.8, 8.4 s |
| `long-partition` | 0, 0 | 10.2, 10.6 s from the first header, excused by a full link |
| `far-joiners` | 0, 0 | 8.8, 8.9 s |
| `outages` | 0, not run | 14.5 s for 63 MB on DSL, excused likewise |
| `larkspur` with `churn.per_hour=120`, so that a node stays for a minute | 0, 0 | 8.1, 8.6 s |

On `wide-chain` at 120 nodes, with votes, the 24 nodes that returned were level after 3.4 s in the mean. One took 4.2 s, and the others under 4.
All downlinks dropped 44,000 datagrams, where the prototype's runs had 300,000. The p95 was 0.74 s. It was not run at 500 nodes.
Six real nodes with blocks of up to 32 MiB, one of which was away for 10 s, kept every promise within 421 MB each at p95.

Of 120 fresh schedules none failed, which is too few to show a change from 21 in 7,500.

## Late arrivals that remain

**`fast-chain-faults`.** At 500 nodes, seed 9101 had one late arrival, of 10.8 s. The other 16 DSL nodes that restarted took 9.0 s at most. This one's link was 98% full from 0.7 s on, and its first live block had to be pulled.
It lacked 2 MB at 7 s, when the votes from before its start stop waiting, since peers forget those 4 s later. From then on the pull had a tenth of the link, beside the largest blocks of the run.
The link carries 60 MB in 10 s. The missed blocks take 14.3, live ones of 1.0 to 1.2 MB take 27 to 33, pushed votes 10 and the earlier votes 2.6: 54 to 60 before any surplus.
To hold those votes back for longer would lose some, so it was not tried. Peers would have to keep them for longer.

**`long-partition`.** A DSL node lacks 47 MB, and 5 MB more are published meanwhile. At 90% payload that is 9.3 s, and the first header comes 0.5 s after the heal. They took 10.4 to 10.8 s.
That is over 10 s, and the promise holds only by its clause for a full link.

**Far joiners.** Three round trips pass before the first header and one before the first shred: 2.25 s. The last gaps take one more. So 46 MB and the live blocks need 10.3 s, and they take 10.5 in the mean.
The clause for a full link allows 2.2 s of such waits in all. Only a protocol with two round trips fewer could pass.

**Votes that overflow a policer.** Relays push about 1,400 packets a second to a node that claims room for 400, so 72% of all is lost. The pull keeps a tenth of the link, which brings 10 shreds a second where the chain needs 44.
[A larger share for repair](alternatives/larger-share-for-repair.patch) failed on the first seed with a half, and on the fourth with four fifths. The cure is a push of votes that keeps to the claim.

**A lossy downlink that recovers.** In two traces nothing was pulled for most of the wait. The push drips at the stale claim, which looks like a full link, until trains raise that. No new attempt was made, nor for guards against floods.
