# The sweeps of the final code

All figures are simulated. Unless a fix is named, a cause was read from messages and logs, and not proved.

## The fixed seeds

Four moved after the last changes to the pull's pace, the push's surplus and the votes.

**1882, 25000191s and 99100468 now pass,** and must go on passing. Nothing was aimed at their causes, so those keep their rows in the known issues.

**72000930f is open again:** one block takes 10.26 s at `ad5bfa0e`, where we traced it, and the one before it 12.5 s at `41826a30`. It has [taken 10.3 to 10.7 s, or passed,](pull-queue.md) with any change of timing.
A joiner among five nodes is pushed 121 of the block's shreds, and must pull the rest. The only fast peer does not list that producer for the first 8 s.
The other three have 20 Mbit/s, which a greedy producer's block a second helps to fill. In those 10 s they refuse 296 of the joiner's 585 Pulls as busy.

**35044a is open again** since `41826a30`, which changed the timing of links that reorder. A start is 0.9 s late. Just before its wait for answers ends, a greedy producer begins to publish 30 blocks a second.
The node, which loses 9% of its packets, awaits those blocks and then their headers for 8 s. That is [the commonest cause](marginal-schedules.md#not-fixed-commonest-first).

## A test of memory that looked too early

`TestVotesHandedOnWithInflatedHeightsBreakNoPromise` allowed a node 8 MB, 10 s after the last vote. Votes had expired by then, until `14fdc7c5` [kept them for 20 s](votes-restart.md#owed-votes-do-not-expire-with-the-window).

| most memory of an honest node, MB | before `14fdc7c5` | `ad5bfa0e` |
| --- | --- | --- |
| no attack, after 10 s | 3.37 | 10.71 |
| the attack, after 10 s | 2.99 | 9.62 |
| the attack, after 18 s and 22 s | | 8.49, 2.81 |

So nothing leaks, and the attack is not the cause. The test now has two cases, with the same seed and load. After 10 s the attack may add 4.63 MB to an honest run, which is what the old limit left.
After 22 s the 8 MB hold. Both must keep the promises and lose no vote. We planted no leak to see the new limits fail.

## Reordering was taken for congestion

151100349f passed on `92772d5`, and was late at `ad5bfa0e`. Its only holder has 20 Mbit/s, loses 5.5% of its datagrams and reorders 18%.
It sent about 100 shreds a second for 23 s, which is the gauge's floor of 1 Mbit/s, and counted 15 cuts of that flow.
A datagram that came after its gap had been reported stayed counted as lost. A limit asks for prompt reports, which leaves a late datagram even less time.

We then gave the producer of the reference chain such a link, in networks of 2, 3, 4 and 12 nodes on two seeds each. In six more seeds its one peer fetched 12 blocks.
Each ran with and without the loss, which makes 28 runs.

| build | cuts of a flow | p95 of the four nodes of seed 1, without and with loss | catch-up of seed 3, likewise |
| --- | --- | --- | --- |
| `92772d5`, which has no gauge | 0 | 0.33, 0.36 s | 2.9, 3.9 s |
| `ad5bfa0e` | 116 | 0.53, 0.79 | 4.5, 4.8 |
| a flow may put its loss down to chance, as a link may | 99 | 0.53, 0.79 | 3.4, 4.3 |
| **a later report names one fewer for each that came late** (`41826a30`) | 1 | 0.33, 0.54 | 2.8, 3.5 |

Our first guess was the third row. It passed the seed, but left most of the cuts. Reordering 5% cost nothing in any build.
With loss as well, four nodes still take up to half as long again as on `92772d5`, and we did not trace that. A downlink's own gauge still counts a late datagram as lost.
The reports of `larkspur` and `fast-chain-faults` at 100 nodes are the same, byte for byte, with and without the fix.

## Fresh schedules

| flags | first seed | schedules | a late block or confirmation | unready with nothing lacking | too much upload | wrongly ready, or a needless conflict |
| --- | --- | --- | --- | --- | --- | --- |
| none | 151000000 | 8,800 | 4 | 4 | 1 | 2 |
| `-full-size` | 151100000 | 2,625 | 11 | 12 | 2 | 1 |
| `-votes` | 151200000 | 1,750 | 4 | 0 | 0 | 1 |
| `-addresses` | 151300000 | 350 | 0 | 0 | 0 | 1 |
| `-hardship` | 151400000 | 350 | 0 | 0 | 0 | 0 |
| `-streamed` | 151500000 | 350 | 1 | 0 | 3 | 0 |
| `-mempool -full-size` | 151600000 | 175 | 1 | 1 | 0 | 0 |

Those results are of `41826a30`: 49 of 14,400 failed. This section is about the 8,200 that we had planned: the first 5,000 small ones, 1,500 at full size,
1,000 with votes, 100 with a mempool and 200 of each other kind. The chain's 5,000 passed at both commits. The same seeds had run at `ad5bfa0e`, and failed as often: 151100349f left the list, and 151101228f joined it.
So that one seed guided a fix, and the others none.

| schedules that fail | `240de43`, other seeds | now |
| --- | --- | --- |
| small | 7 of 5,000 | 6 of 5,000, or 1 in 830 |
| full size | 20 of 1,500, or 1 in 75 | 13 of 1,500, or 1 in 115 |
| with votes | 0 of 1,000 | 2 of 1,000 |
| all with small blocks, but the streamed | 8 of 7,000, or about 1 in 900 | 8 of 6,400, or 1 in 800 |

**None of these differences is more than chance.** On the same 1,500 at full size, `92772d5` fails 14 by its own checker: 3 late blocks and 11 late starts, where we have 5, 7 and one mean. Seven seeds are in both lists.
Five of those are later now, such as 151101357f (24 s for 10) and 151100137f (21 s for 12). A star marks the seeds that fail on `92772d5` too, which cannot run those that end in `m` or `s`.

| cause | seeds | rate | what we saw |
| --- | --- | --- | --- |
| A start fetches a greedy producer's burst. | 151100065f\*, 151100201f, 151100453f, 151100823f\*, 151101357f\*, 151101489f\*, 151600079fm | 1 in 250 at full size | In all but 151100453f the producer has 20 Mbit/s and is the only holder. In 151101357f the restarted nodes take its 22 blocks at one in 1.5 s, and are ready 24 s late. In 151101489f its newer pushes leave the one awaited block about 30 shreds a second. In 151100453f the burst is followed by 5 s for a block whose producer had died. |
| A downlink is slower than the chain. | 151100137f\*, 151100501f, 151101228f | 1 in 500 at full size | They have 2.2 to 2.6 Mbit/s. In the first two, a block that is about four fifths here makes way for a younger one, once for 9 s. In the third the pull uses two thirds of the link, and mostly one lossy peer. Blocks take up to 21 s. |
| One holder on 20 Mbit/s has a backlog. | 151100516f, 151101088f\*, 151600046fm | 1 in 750 at full size | Up to 13 s. In the first, two nodes pass 14 blocks under loss. In the second, wiped nodes share six under 8% loss, as in 50379f. In the third, 2 s go to finding the holder after a partition, and the pull then takes half of its uplink. |
| A key has forked in a partition, and disks are slow. | 151002332\*, 151004313 | 1 in 2,500 small | Nodes are unready for up to 2.6 s, while the other branch waits for their disks. |
| All receipts come through one peer. | 151002745, 151200619v | 1 in 3,000, small or with votes | A partition leaves a producer behind hard NAT with one reachable node. Relayed receipts do not count, so it confirms after the heal. |
| A node restarts between a draft's hints and its publish. | 151500047s, 151500113s | 1 in 100 streamed | **New, and a hard bound.** The hints took up to three quarters of the bound. The node forgets them, and gives the same bytes the whole bound again: 4.68 block sizes for 4, and 2.05 for 2. |
| The operator forces a node that is behind. | 151000419 | 1 in 5,000 small | **New, and the only one here that the checker calls a wrong answer.** See below. |
| A corrupt node is a start's only holder. | 151000983\* | 1 in 5,000 small | It is ready 0.5 s late, as 99100468 was. |
| Most nodes die just before a block. | 151002253\* | 1 in 5,000 small | Four of 15 are left, and push 72% of their shreds to the dead: a mean of 4.69 for 4. |
| Among four nodes, the delegate is corrupt. | 151100687f | 1 in 1,500 at full size | The producer pushes three copies to it and serves two: 5.51 for 5, as in 25000191s. |
| A producer returns with a block that never left, and is the only peer. | 151101475f\* | 1 in 1,500 at full size | All peers have then held it for 7 s, so the node is unready for 0.8 s. The checker counts from the return. |
| A restarted node knows only a peer that is away. | 151200614v\* | 1 in 1,000 with votes | A holder was sent its address while it was down, as that of a node behind NAT, and does not call. It has no peer for 16 s. |

**The forced node.** In 151000419 a node has no quorum, and its list lacks the only producer. The lab's operator forces it at 36.25 s. A forced start ends without the check of `keepsUp`, so the
node needs the usual 1.5 s of suspicion to say that it is behind. It does at 37.831 s, and was due by 37.825 s. With that check the command would not make such a node ready, which is what it is for. So we left it.

**The forgotten hints.** A fix needs what the hints have spent to outlast a restart, or a smaller bound for every block after a start. We built neither.

## Further seeds

With the time that was left we ran the next 6,200, in the same proportions, and 24 failed. **Four are wrong answers by the checker, where the first 8,200 had one,** so more seeds would find more. None lost a block.

| seed | rule | what we saw |
| --- | --- | --- |
| 151201166v\* | `ready_behind`, `late` | Among three nodes, a joiner hears of the producer only in an answer about punchable nodes, whose addresses it does not keep. Its one peer is cut off, so it has nobody to call for 16 s. [Keeping them](alternatives/punchable-acquaintances.patch) passes the seed, and not 151200614v. They could crowd dialable nodes out of the 128 acquaintances, which we did not measure, so it is not in. |
| 151005291 | `false_conflict` | A node has lost its segment, and repeats 14 blocks as possible while it lacks the reader's branch. Each has the conflict that a sibling needs. The checker allows all the repeats, and all the conflicts but that of number 18, which is above the fork and near the cursor. Either that repeat is needless or the two rules disagree. It passes at `ad5bfa0e`, where its reordering links have other timing. |
| 151102236f | `ready_behind` | The only peer restarts with a sibling by an unlisted producer, and loses 8% of its packets. Its first answer comes after 1.1 s, and the node is unready 8.9 s later: 0.03 s too late. |
| 151300320a\* | `ready_early`, `false_absence` | A wiped node has three peers in its file, and two answer, which with itself is a quorum. One of them moves 4 s after its answer, and the record's last reading of the file shows its place as vacant. So the checker seems to drop a valid answer. We did not change it to prove that. |

We matched the other twenty to known causes more briefly, by their faults and by what the late node was sent each second.

| known cause | seeds |
| --- | --- |
| a producer behind NAT reaches too few for its receipts | 151007097, 151008767, 151102005f, 151102336f, 151201106v, 151201187v, 151500218s |
| a start fetches a greedy producer's burst | 151101504f, 151101581f, 151102460f |
| a downlink is slower than the chain | 151101525f, 151102505f, 151102528f |
| one holder has a backlog | 151101829f, 151102321f, 151102499f |
| a partition just before a block | 151101707f |
| a start awaits headers behind a one-way partition | 151006401 |
| a restarted node and the joiners have only a dead peer in common | 151008777 |
| a relay restarts after a draft's hints | 151500279s |

Over all 14,400, 1 small schedule in 800 fails, 1 in 100 at full size and 1 in 350 with votes.

## The earlier sweep

It ran at `240de43`, and its seeds were not traced at the time.

| kind | first seed | schedules | a late block or confirmation | unready with nothing lacking | a block's mean upload too high |
| --- | --- | --- | --- | --- | --- |
| small | 141000000 | 5,000 | 5 | 2 | 0 |
| `-full-size` | 142000000 | 1,500 | 5 | 11 | 4 |
| `-votes` | 143000000 | 1,000 | 0 | 0 | 0 |
| `-addresses` | 144000000 | 500 | 1 | 0 | 0 |
| `-hardship` | 145000000 | 500 | 0 | 0 | 0 |

At that commit `far-joiners`, and `hostile-short-slots` with beta 2, kept all promises at 500 nodes on the seeds 811 to 813. `outages` broke promise 2 on seed 811, where one block took 10.1 s.
`long-partition` did on seed 812, where 40 arrivals at the heal were late.
