# A loud voter on a home link

All figures are simulated. Unless a table says otherwise, they are of `loud-voter` at 100 nodes with 25 voters, for 10 s, with the loudest
voter moved to a 10 Mbit/s uplink. It casts 2,250 votes of 300 bytes a second, and one copy of them is 74% of that uplink. Each figure is one run.
"Accepted" is of all voters' casts, 45% of which are the loud one's.

## The problem

At 500 nodes, seeds 4 and 5 put the loudest voter on that link by themselves. It refused 14% of its casts, and 0.52% and 0.36% of all (vote, node) pairs were
lost. The voter also missed 1.1% of the others' votes. Reading the code gave four causes:

- **Two budgets that add up to more than the link.** Casts were admitted up to 60% of the uplink, for one copy. The relay then spent a further 50% on sending a
  few of them to every cell, and passed the rest on.
- **Nobody answered for a vote.** A pass with no echo was dropped if the queue was long, which it always was, or if its relay had echoed anything else. For a relay's
  votes that is right, as others hold them. For its own, the only other copy was behind the same full uplink.
- **A full uplink stopped the node's own recovery.**
- **The checker** excused every refusal on a link that any fault had slowed, in either direction, and none on a link that was simply too slow. It also owed nothing
  of a voter that was away at any time in the 10 s after a cast, though the vote's window ends after 5.

## Refuse, or send less

| design | accepted | delivered | vote p95, s |
| --- | --- | --- | --- |
| the release | 99.6% | 99.84% | 0.52 |
| the release, admitting 40% of the uplink and not 60% | 80.8% | 100% | 0.38 |
| **an outbox, and one copy to a carrier** | **100%** | **100%** | **0.37** |

Refusing is one constant, and turns away 43% of a voter's casts that its link can carry. It also does nothing for a link that falls, or a mute relay.

Sending every vote through a carrier would be simpler than having two ways, but it adds a hop for all the quiet voters. We did not build it.

## What each part buys

| case | design | accepted | delivered |
| --- | --- | --- | --- |
| a hostile third | the release | 94.8% | 94.04% |
| | a carrier's ack is believed | 100% | 87.89% |
| | one sample, asked of witnesses | 100% | 99.972% |
| | and votes are withheld from recovery, and parcels have one past | 100% | 99.988% (99.927% on another seed) |
| | **and four samples** | 100% | 99.995% to 100% |
| the uplink falls to 2 Mbit/s | the release | 99.3% | 72.93% |
| | only the link's estimate, which took 5 s to follow | 82.9% | 90.34% |
| | a ceiling that is cut at a loss and rises by half each second (`votes-probe-the-uplink`) | 75.2% | 98.80% |
| | **1.2 times what is acked** | 73.2% | 100% |

The rising ceiling passed on that seed at first, and failed after two small changes elsewhere. Its trace showed acks steady at 210 KB/s while the ceiling climbed to
900, because most losses were noticed too late to count. A limit that is tied to the acks cannot run away like that.

With a hostile third at 400 nodes, behind NAT and with an undeclared uplink, the voter refused 4,197 of 15,804 casts. Three changes together made that 885: proven carriers are
favoured far more after a parcel was swallowed, a carrier that has spread a later parcel gets more rounds, and a queue of second tries no longer shortens the
allowed wait. We did not measure them apart.

## Wrong guesses

- **The echo is proof enough.** It comes through two or three relays. With a third of them mute it is missing for many parcels that an honest carrier did spread, and a
  second copy of each does not fit. So witnesses are asked, with a want, which needs no new message.
- **One sample stands for a parcel.** The votes that were still lost had been cast just as their carriers turned, and their parcels were spread in part.
- **A witness's answer is small.** A 255th of a slot is a few votes, but sixteen of those for each parcel filled the voter's downlink at 1 KB a vote: the worst node got 55%.
  The want now filters out what the voter has, and it gets 95%.
- **A missing ack means a short uplink.** A block on the voter's downlink holds acks up for 200 ms, and the first detector cut the rate to a tenth at such a block.
  A late ack now cancels its miss, and only misses of peers that were heard afterwards count, so that a partition does not look like a slow link.
- **The first step's cells are the cost of sending to all.** At 100 nodes that step has one cell, so a voter with a full uplink took it, and paid for the later steps too.

## The result

@@TABLE@@

## What is left

- **A fall to a tenth.** About 0.6 s pass before acks can show a fall, and the 4.4 Mbit accepted by then need 4.4 s at 1 Mbit/s. A quicker detector cannot tell a
  fall from a block on the downlink. A fall to 1.5 Mbit/s lost 0.02%.
- **Hostile carriers and a full uplink.** About a second of votes is swallowed when a third of the nodes turn, and has to be sent twice. A voter with no room for that refuses
  more than the checker's model of one copy allows. It loses under 0.1%.
- **5,000 votes of 1 KB** take 47 Mbit/s, and nodes with a 50 Mbit/s downlink do not get them all, whoever casts them. The checker has no excuse for that.
- **Beyond the promised rate** nothing improved. In `vote-flood` at 100 nodes, 44% were delivered against 45%, and the blocks' p95 was 0.48 s against 0.44 s.

## The checker

A voter's schedule now runs through a model of its uplink, and only what overflows it excuses a refusal. The model's 75% lies between two figures. The scenario's voter needs
74%, so less would excuse the very refusals that we set out to remove. And an undeclared 10 Mbit/s link is estimated at as little as 8.6, of which measuring and second tries take a tenth.
