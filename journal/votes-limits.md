# Three losses of votes that no rule can prevent

Each was a known issue. For each, this page has the argument, what a node does, and its test. The arguments cover only the extreme cases: later sections have the rest, and the last has [the bound](#a-bound-with-a-stated-depth) that ended the loss at a twentieth.

## A voter dies with its votes

**Argument.** In one run a voter accepts a vote, and loses its link, power and disk before a byte leaves. In another it is never asked. Every survivor gets the same datagrams, so none can deliver or count the vote.
The only cure is to say yes later.

So 202 means queued, and a caller that needs more sets `Ballot.Wait`, or `wait` over HTTP. It then succeeds only when a peer has sent that very vote back.
An ack would not do: it covers a datagram, and leaves before any vote in it is verified or judged (`TestAVoteThatPeersAckAndThenRejectGetsNoReceipt`).
A receipt shows one holder, which can itself die or be hostile.

Waiting is not the default. It delivers no vote that a plain cast loses: it only tells the caller. It also costs each call a round trip, which would cut a program that casts in a loop to some tens of votes a second,
and in a network of one node it never succeeds.

**Tests.** `TestAVoteWithAReceiptOutlivesItsVoter`, and `TestVotesThatDieWithTheirVoterAreCounted` for a voter that returns with its disk.

## The votes do not fit a downlink

**Argument.** 5,000 votes of 1 KB a second are 47 Mbit/s with their signatures and headers, and the blocks 4 more. Both are opaque, and the link has 50.
Refusing casts for the slowest receiver would let any one node, which needs no key, stop all voters.

So blocks go first, and that node counts what it missed. [The measurements](bugs/large-votes-on-fifty-mbit.md) put the edge at about 4,000 a second.

**Test.** `TestVotesThatDoNotFitADownlinkAreCountedAndCostNoBlock`.

## A loud voter's uplink falls

**Argument.** For one round trip, a link that has fallen brings the same acks as a sound one. A sound one must go on accepting, so the fallen one does.
At 7 Mbit/s that leaves 190 to 305 KB without an ack, and 0.5 Mbit/s carry 305 KB in a whole window, with no second try and no other traffic. A deeper fall defeats any smaller bound.

At exactly a twentieth the bytes nearly fit, so waste matters there, and the argument does not prove that no node could do better.
One waste was polls: each unanswered one bred two more. A congested uplink now polls once a second. [An earlier trial](bugs/fall-to-a-twentieth.md) also stopped answering polls, which made the voter seem dead.

Simulated, 30 nodes. Runs that lost over 0.1%, and all lost (vote, node) pairs, of about 50,000 a run:

| | seeds 9001 to 9096 | fresh seeds 20001 to 20096 |
| --- | --- | --- |
| before | 7; 1,647 | 6; 3,704 |
| with rationing, receipts and the new counts | 6; 1,159 | 5; 3,886 |
| and slower polls | 4; 616 | 2; 2,810 |

The second row changes little here but a few bytes in each tally, yet only one of its six bad seeds in the first range was bad before. A test of six chosen seeds therefore failed, and still would:
9002 loses votes, and 9003 refuses a few too many. `TestMostFallsToATwentiethLoseNothing` now holds the whole first range to the first row.

The voter refuses later casts and counts what it lost, and a caller that waits is told.

**Tests.** `TestAFallToATwentiethRefusesLaterCastsAndCountsWhatItLoses` and `TestAVoteThatAFallenUplinkLosesGetsNoReceipt`.

## Attempts to break these

A reviewer (a model) read each argument against its original trigger. Each holds for the extreme case, and leaves a range uncovered.

- **A voter that loses power and keeps its disk** is not covered. It could sync a mark once before its first cast, and after a restart say that it cannot tell what was lost. Today an old record reads as no loss. That would save no vote, and was not built.
- **From 4,000 to about 4,900 large votes a second** the bytes fit 50 Mbit/s, if blocks need no redundancy. Yet 4,400 lose 4.4%. And at 5,000 the excess is 2%, where 5 to 14% are lost. The rest is probably the 30% of a downlink that is kept for blocks, which is a choice. The stated limit is now the measured one.
- **A fall to a twentieth** is not covered, as said above. A lower cap on unacknowledged bytes would survive it, at a price in throughput that nobody has measured. Only a fall of any depth is beyond every rule.

The node's words held: 202 says queued, and a doubtful vote counts as unacknowledged.

## What followed the review

**Power loss.** A node now syncs the mark `running` as it starts, and removes it when it stops with nothing owed. A start that finds it logs that, and counts `votes_owed_unknown`.
Casts do not wait for the mark, so a disk that hangs from the start can still leave none.

**Votes that fit.** The reviewer was right: a node stopped fetching once votes took 70% of its downlink. It now fetches while they fit beside the shreds that it gets.
Simulated, 20 nodes for 18 s, one seed; the worst node's share of the votes, and the blocks' p95 on 50 Mbit/s:

| votes of 1 KB a second | before | now |
| --- | --- | --- |
| 4,400 | 97.4%; 0.67 s | 100%; 0.87 s |
| 4,700 | 93.0%; 1.26 s | 100%; 1.54 s |

The test is `TestVotesThatFitADownlinkBesideTheBlocksAreDelivered`.

**A fall to a twentieth** is neither fixed nor shown to be beyond a fix, so it is a known issue again. Changes outside the votes had meanwhile reshuffled seeds 9001 to 9096:

| | runs that lost over 0.1% | lost pairs | runs that refused casts without cause |
| --- | --- | --- | --- |
| as it is | 5 | 1,916 | 0 |
| no searches or write-offs while acks are overdue | 3 | 1,757 | not recorded |
| unacknowledged bytes capped at 200 ms of the uplink | 4 | 829 | 2 |
| at 150 ms | 2 | 378 | 13 |

A cap trades one promise for another, and ends no loss. None was kept. The first row is over the bound of `TestMostFallsToATwentiethLoseNothing`, and `TestFallsToATwentiethLoseLittleAndCountIt` fails too.
In the bad runs the voter also sent 7 to 9 trains, and in two of them 200 KB of others' blocks. How much of that came after the fall is not traced.

## What the fallen link was spent on

Every datagram of the voter was traced at its modem, whose queue holds about 1 s at 0.5 Mbit/s. In the 5 s after the fall the link carries 312 KB.
On seed 9072 the voter had 270 KB to get across, so they fit. But 47 KB went to copies of votes that still waited in the modem: timeouts come oldest first, and a full queue has dropped the newest.
On seed 9043 only 108 KB had to cross. Trains took 62 KB and copies 121 KB, seemingly of parcels that were taken for swallowed while the questions to witnesses waited in that queue.

Simulated, seeds 9001 to 9096. Each row adds to the last:

| | runs that lost over 0.1% | lost pairs | copies in traced runs |
| --- | --- | --- | --- |
| before | 5 | 1,916 | 38 to 47 KB |
| votes that may be in the modem go last, newest first | 6 | 1,011 | 29 to 121 KB |
| no trains while second tries are owed, and witnesses get the queue's delay (not measured apart) | 1 | 266 | 26 to 36 KB |
| the same, on a later base | 1 | 167 | |
| and those votes wait until no first try is open | 1 | 376 | 8 to 15 KB |

The third row left 3 of seeds 20001 to 20096 bad, with 1,884 pairs. The last row is kept for its fewer copies: this range shows no gain in losses, and two of those three seeds pass with it.

Two kinds of loss are left. On seed 20012 the voter sends 372 KB for the first time after the fall, and no order of sending makes that fit in 312 KB.
On seed 9002 the 265 KB would fit, but others' blocks take 35 KB of the link. That is not beyond a fix, so the issue stays known: the uplink's scheduler would have to hold back relayed blocks.

## Blocks wait, and carriers are near

**Blocks.** The scheduler now sends only control and votes until every vote from before the congestion has an ack or has expired. Seed 9002 then loses 2 pairs, where it lost 374.
A threshold on the overdue bytes was considered. It would let the held blocks into the modem just ahead of the last votes.

**Seed 20012 could be helped.** Its carriers were 160 to 320 ms away, and 270 ms on average. The first acks were missing after about 190 ms, but the credit goes by the mean, so casts were accepted for 315 ms.
And full rate needs that many bytes in flight only because the carriers were far. So we had a voter weigh each by what it would owe through it. That seed then has 250 KB to get across, where it had 372 KB.

Simulated, a fall to 0.5 Mbit/s. Runs that lost over 0.1%, and all lost pairs. Each row adds to the last:

| | fresh seeds 30001 to 30096 | fresh seeds 40001 to 40144 | of those 240, runs that accepted over 180 votes after the fall |
| --- | --- | --- | --- |
| before | not run | 3; 1,096 | |
| blocks wait | 0; 7 | 1; 73 | 15 |
| near carriers | 0; 0 | 1; 410 | 6 |

So near carriers lower what is owed, by a tenth on average, and these ranges show no gain in losses. The one bad seed, 40018, is worse with them: 397 pairs against 65, though it no longer refuses casts without cause.
Its carriers are still 240 ms away, and it has 296 KB to get across, beside 20 KB of copies and about as much control.
With 100 nodes and three seeds each, `larkspur`, `vote-storm` and `loud-voter` lose and refuse nothing, and their votes' upload and p95 move by about 1% at most.

**Near carriers were taken out again** ([the patch](alternatives/near-carriers.patch)). They cured the seed that suggested them and gained nothing on fresh ones,
and so steep a preference hands a loud voter's votes to whichever peer is nearest. So 20012 still loses votes, and is the marked test.

**Not kept either.** A margin of 50 ms for acks, in place of 100, made seed 20012 refuse casts without cause, and it still lost 145 pairs.

**Why the issue stays known.** "Whatever fits is delivered" is false. After a fall to 0.3 Mbit/s, on seeds 41001 to 41024, the votes accepted in the next second fit the window in 21 runs, and 11 of those lost over 0.1%.
Two were traced. In one, 107 KB of the link's 187 went to copies, probably since the modem's queue of 1.7 s outlasts the timeouts. In the other, the measured rate took 2 s to come down, so second tries overflowed the modem.
Stretching the timeout to the measured queue left 12 of the 24 bad, against 14. Also refusing casts while votes from before the fall are open left 15. Both lost as many pairs, and neither was kept.

## A bound with a stated depth

All the rules above order the sending, but the loss is decided before that, by how much the voter has accepted. The credit grew with the round trip, so far carriers could always beat it.

**Argument.** After a fall the acks of the earlier votes still come for a round trip, and each admits a new vote. So the fallen link is left with as many bytes as the voter may have without an ack.
If that is *T* of the uplink, a fall by *d* needs *d* × *T* to make it good, and a sound link carries at most *T* / round trip of its rate. No rule can raise both: for that round trip the two links look the same.
We chose *d* = 20 and *T* = 180 ms. That takes 3.6 s of the window. It leaves no room for a second copy of everything, and needs none: what the modem drops has not used the link.
The bound is never under 64 KB, which 0.15 Mbit/s carry in that time. It counts one copy of each vote, and trusts the node's figure for its uplink. The older bound by the acked rate stays beside it.
A slow signer's overdraft used to add 128 KB, and no longer passes this bound.

All figures are simulated, of the lone voter among 30 nodes in `loud_test.go`. A run is bad if it loses over 0.1%.

| fall to a twentieth, seeds 50001 to 50400 | bad runs | lost pairs | runs that refused casts without cause |
| --- | --- | --- | --- |
| before | 2 | 1,544 | 2 |
| *T* = 200 ms, with the first rule for near carriers | 2 | 232 | 0 |
| **180 ms** | 0 | 42 | 3 |
| 160 ms | 0 | 28 | 8 |

**Why caps had refused casts.** We suspected delayed acks and the tick. The traces showed only distance: a voter with a gigabit relay 176 ms away sent up to half of its votes to others at 310 ms.
They had won the first draws, and a proven carrier is drawn 32 times as often. On 96 seeds the cap alone refused in 2 runs, and in none with near carriers.
The first rule for those went by the voter's recent rate, which lags by a second, so far carriers were proven before it took hold: 5 of seeds 60001 to 60600 refused.
Going by the rate that the uplink allows left 1. Carriers within 130 ms are drawn as before, so the nearest peer does not get everything, as it did with the earlier patch.
A gatherer is passed over only if it is too far for the voter's recent rate. We did not measure that part alone.

**After the fall.** A second fault showed at a hundredth. Each time that votes expired, the allowance of 64 KB admitted 56 more, and all were lost.
On a congested uplink the bound now follows the acks, down to one vote. At 0.3 Mbit/s, 200 runs lost 37 later votes with a bound of 1 s of the acked rate, and 9 with 0.6 s.
It is 0.5 s and the least round trip, so that a far voter is not held to one vote at a time.

| fresh seeds from 70001 | before: bad runs; lost pairs; lost votes that were accepted over 0.6 s after the fall | now |
| --- | --- | --- |
| a twentieth, 1,000 runs | not run | 0; 31; 1 |
| a thirtieth, 100 runs | 30; 14,375; 34 | 7; 1,687; 0 |
| a hundredth, 48 runs | 48; 179,397; 2,685 | 48; 83,844; 48 |

One of the 1,000 refused 13 casts without cause. The one vote a run at a hundredth is the probe.

A further 300 seeds had one bad run, 80150, though its bytes fit. The modem stayed full for 4 s, and dropped all five tries of two votes.
The acked rate is not lowered while the voter waits for credit, since the link is then taken to idle. A link with a standing queue does not idle, and now the rate follows it.
That seed then loses nothing. Fresh seeds 90001 to 90600 have no bad run, 46 lost pairs and no refusal without cause, and the thirtieth has 6 bad runs. The other figures here are from before this change.

**The price.** The share of 1,200 votes of 1 KB a second that a sound 10 Mbit/s link accepts in 20 s, with all peers about equally far; three seeds each:

| round trip, ms | 20 | 100 | 200 | 250 | 300 |
| --- | --- | --- | --- | --- | --- |
| before | 91% | 90% | 88% | 87% | 86% |
| now | 91% | 90% | 72% | 59% | 49% |

From 250 ms that is less than the checker's three quarters of the uplink, and it reports refusals. We left the checker alone. A refused cast can be repeated, and a lost vote cannot.
With the usual regions, 48 voters at 750 votes a second refused nothing, and their mean p95 went from 0.38 to 0.35 s.
`loud-voter` and `vote-storm` at 200 nodes, seeds 4, 5 and 7101, refuse and lose nothing. Their votes' p95 and upload move by 1% at most.

**What could go.** We hoped that the bound would replace the rules on the order of sending, and took each out. It replaces one.

| without, at 0.36 Mbit/s | bad runs of 120 |
| --- | --- |
| nothing | 14 |
| **each peer's least round trip during congestion (deleted)** | 15 |
| holding back trains | 15, and 1 of 144 at a twentieth |
| holding back blocks | 18 |
| the queue's delay for witnesses | 19 |
| the lower gain on a standing queue | 43 |
| sending last what may be in the modem | 57 |

**What is left.** The bound makes the bytes fit. It cannot make a try succeed. With an earlier version, 2 of 600 runs lost two later votes each, whose two or three tries all went without an ack, up to 2 s apart.
We suspect blocks or trains that filled the modem before the estimate had fallen. Holding blocks back for every second try changed nothing, and a timeout that follows the queue traded later losses for earlier ones. Neither was kept.

**Tests.** `TestAVoterNeverOwesMoreThanATwentiethOfItsUplinkCarries`, `TestNoFallToATwentiethLosesVotes`, which replaces the three that allowed some loss, and `TestADeeperFallLosesOnlyWhatDoesNotFitAndCountsIt`.

## Two shapes that broke the bound

A tester (a model) who had not written the bound tried its claim on seven other shapes, with eight fresh seeds each and the fall at eight different moments. Twice the rate, small votes, bursts,
large blocks of others and a voter behind NAT held. The argument that no rule can raise both depth and rate stands. The claim for a twentieth did not, in two shapes. All figures are simulated, and every loss was counted.

**The only relay of 11 members behind NAT**, at 70 votes a second. The bound counted one copy of each vote, and so did the test for overdue acks, which saw the fall over 3 s late.

| each with those above it | pairs lost in a run, 8 seeds |
| --- | --- |
| before | 503 to 1,206 |
| the bound counts each copy, also of votes that have yet to reach the outbox | 484 to 576: after the fall its rate looked low, so it sent without acks and counted one copy again |
| no sending without acks while it is the only relay | 273 to 449 |
| **overdue bytes count each copy** | 65 to 98 |

Forty more seeds lose 85 pairs a run. Four more tries left that about as it was: taking only the last member's ack, giving up no member while acks lag, that with no serving of the votes, and
charging all copies until the last ack, which lost 0 to 92 and refused a sixth of the casts on a sound link. In one traced run the modem's queue stood at 0.9 s while acked handoffs made 60% of the link.
We suspect the answers to the members' polls, and second copies. That is not traced, and the issue stays known.

**A voter that also produces 1.5 MB blocks** lost votes that it had accepted 3 s and more after the fall, when its blocks went on again.

| blocks also wait while a vote has had no ack for | runs that lose over 0.1% | lost pairs | runs of 4 that break a promise, with 50 KB blocks on 1 or 2 Mbit/s |
| --- | --- | --- | --- |
| never, as before | 8 of 38 | 812 | 0 |
| 0.5 s | 0 of 39 | 60 | 3 |
| **1 s** | 1 of 40 | 89 | 0 |

Half a second is the backlog that a congested voter aims at, so we take it that blocks then hardly had a turn.

## What filled the modem in those two shapes

We guessed one cause for both: the scheduler goes on at the stale estimate, so the queue is in the modem. We traced the voter's bytes by kind of message, every 250 ms. All figures are simulated.
The guess was right for the producer, and wrong for the only relay.

**The producer.** Whenever the hold on blocks ended, they left at 1,250 KB/s into a link of 62, for as long as we traced: the estimate never fell. Votes that were accepted then met a full modem.
Other data is now paced by the votes' acks, until the votes of the congestion have got out. We did not pace everything at the acked rate, since control traffic is not acked, and we expected that rate to chase itself down.

| other data's rate, as a multiple of the votes' limit | 50 KB blocks on 1 Mbit/s | bad runs with 1.5 MB blocks |
| --- | --- | --- |
| unlimited, as before | in time | 1 of 40, and 2 more lost whole votes |
| 0.5 | 14 s | 1 of 60; 0 of 60 with the tail probe |
| 1 | 11.5 s | 0 of 60 |
| 1.5 | in time | 0 of 100 |
| **2** | in time | 0 of 100 |

The bad run at 0.5 had another cause. Its last three handoffs got no ack, no later one could overtake them, and their timeout took 1.8 s on an idle link. So the tail is now sent again once the modem must be empty.

**The only relay** sent no blocks while it owed votes. Of the 62 KB/s, tallies took 13, other control traffic 5 to 20, and acked copies only 38. Its 235 KB could not fit. The code also sent a vote to every awaited member when one copy timed out.

| each with those above it | bad runs | lost pairs a run |
| --- | --- | --- |
| before | | about 85 |
| only the missed copy is sent again, and no polls are answered in arrears | 58 of 60 | 24 |
| the bound allows 2,000 bytes a second for each member | 10 of 80 | 0.46 |
| the tail probe | 7 of 80 | 0.29 |
| no member is left to recovery for misses that are the uplink's | 6 of 200 | 0.11 |
| trains wait in arrears, the rules outlast the congestion, and 2,500 bytes a second | 0 of 200 | 0 |

Keeping every member made the voter spend a fallen link on a dead one, until its acked rate collapsed. So a member must also have been heard lately, which does not depend on the uplink.

**The price.** On the sound link, 70 votes a second kept over 200 KB on their way, which a twentieth of the link cannot make good beside the members' upkeep. That voter now refuses some of those casts, and the checker reports it.
At 40 a second it refuses none. A refused cast can be repeated.

**What stayed.** We had hoped to delete the holds on blocks and trains. Pacing at twice the votes' rate still overfills a link that the arrears need whole, so they stay, behind one test. We did not measure without them.

## A fall that showed only in late acks

Later the only relay lost votes again, in 6 of 1,800 fresh seeds: 5 to 54 pairs each. All figures are simulated. We suspected that something new spent the fallen link.
In the one run that we traced, the voter never took its uplink for congested. Its copies fitted in the modem, whose queue stood at 0.9 s, and no period counted more than one miss.
So none of the rules above applied, and it went on accepting votes. We did not find which change had brought that about.

| change | two seeds that failed | bad runs of those 1,800 |
| --- | --- | --- |
| none | both fail | 6 |
| misses are remembered for two queueing delays more | both fail as before | not run in full |
| **overdue acks that are all held up by over 500 ms are congestion too** | both pass | 0, and no lost pair |

The rule holds only where no peer can relay. We did not try it for other voters.

## A congestion that never ended

On real nodes on loopback, a producer that also cast 320 votes a second in batches lost its outgoing packets for 3 s. Afterwards each 1.5 MB block took 9 to 13 s to confirm, for as long as it voted.
By our reading, each batch reached the limit that the congestion itself imposed, and so renewed it. Blocks were then paced by the votes. The only way out needed a limit of the link, which an outage does not set.

Other data is now free once acks have shown no congestion for 5 s, and show no queue. In one such run the first block took 2.4 s, and the next five under 0.1 s.
In 388 simulated falls of a producer's uplink to a twentieth, only the seed that had lost two pairs before lost any. The votes' own limit still renews itself.
