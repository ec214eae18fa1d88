# A loud voter on a home link

Figures are simulated unless marked real. Unless a table says otherwise, they are of `loud-voter` at 100 nodes with 25 voters, for 10 s, with the loudest
voter moved to a 10 Mbit/s uplink. It casts 2,250 votes of 300 bytes a second, and one copy of them is 74% of that uplink. Each figure is one run.
"Accepted" is of all voters' casts, 45% of which are the loud one's.

The design of today is [one bound, and casts that wait](#one-bound-and-casts-that-wait). The sections before it say how we got there, and some of their rules are gone.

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
| | only the link's estimate, which takes about 5 s to follow | 82.9% | 90.34% |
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

| the loud voter | accepted before | delivered before | accepted | delivered | vote p95, s |
| --- | --- | --- | --- | --- | --- |
| as above | 99.6% | 99.84% | 100% | 100% | 0.37 |
| behind NAT, told nothing | 93.8% | 99.85% | 100% | 100% | 0.41 |
| told five times its rate | 92.7% | 99.81% | 100% | 100% | 0.43 |
| produces every third block | 96.2% | 99.79% | 100% | 100% | 1.39 |
| 1 KB votes, 2,500 a second in all | 81.7% | 99.91% | 94.6% | 100% | 1.63 |
| is the only voter | 38.7% | 99.49% | 55.8% | 100% | 0.89 |
| bursts of 500 ms | 74.1% | 100% | 92.9% | 100% | 1.68 |
| falls to 2 Mbit/s | 99.3% | 72.93% | 73.3% | 100% | 1.10 |
| falls from 1,000 to 5 Mbit/s | 100% | 89.46% | 87.0% | 100% | 1.20 |
| falls to 1 Mbit/s for 4 s | 99.3% | 84.58% | 67.9% | **97.91%** | 0.75 |
| a hostile third | 94.8% | 94.04% | 100% | 99.999% | 1.68 |
| the same, as the only voter | 38.7% | 88.59% | **43.8%** | 99.986% | 2.50 |
| 1 KB votes, 5,000 a second in all | 68.1% | 99.90% | 74.1% | **99.87%** | 0.81 |

Bold breaks a promise. Where more is accepted, the queue makes votes later: before, the p95 of the bursts was 0.88 s.

The scenario itself, at 500 nodes with seeds 4 and 5, now has every cast accepted and no pair lost, and a p95 of 0.43 s and 0.40 s against 0.72 s and 0.64 s.
So had shorter runs with seeds 1 to 12 at 200 nodes, and one at 2,000, before the last changes for hostile carriers.

Other scenarios, with 6 s of warm-up, before and after. Each is the mean of seeds 1 to 3, and all delivered 100%.

| scenario | block p95, s | vote p95, s | votes' upload |
| --- | --- | --- | --- |
| `larkspur`, 500 nodes, 24 s | 0.396, 0.396 | 0.403, 0.404 | 1.260, 1.261 |
| `vote-storm`, 300 nodes | 0.429, 0.428 | 0.373, 0.372 | 1.304, 1.301 |

## What is left

- **Falls of the uplink.** See [Credit from acks](#credit-from-acks) and [Using the fallen link](#using-the-fallen-link), which came after the tables above.
- **Hostile carriers and a full uplink.** About a second of votes is swallowed when a third of the nodes turn, and has to be sent twice. A voter with no room for that refuses
  more than the checker's model of one copy allows. It loses under 0.1%.
- **5,000 votes of 1 KB** take 47 Mbit/s, and nodes with a 50 Mbit/s downlink do not get them all, whoever casts them. The checker has no excuse for that.
- **Beyond the promised rate** nothing improved. In `vote-flood` at 100 nodes, 44% were delivered against 45%, and the blocks' p95 was 0.48 s against 0.44 s.
- **Small networks pay for witnesses.** Where the carrier does the last hop, no vote comes back from anybody else. With 12 nodes and one loud voter, the votes' upload
  went from 1.05–1.13 to 1.24–1.27. Asking one witness first, if the carrier has echoed, made that 1.14–1.17. The tables above are from before this change.

## Real processes

Those 12 nodes, with 780 votes of 1 KB a second, ran beside the release on a machine with two to three times as much work as cores.

| seed | accepted before | accepted | vote p95 before, s | vote p95, s |
| --- | --- | --- | --- | --- |
| 1 | 100% | 100% | 0.24 | 0.24 |
| 2 | 100% | 100% | 1.17 | 1.15 |
| 3 | 97.4% | 100% | 0.84 | 0.83 |

Neither lost a vote.

## The checker

A voter's schedule now runs through a model of its uplink, and only what overflows it excuses a refusal. The model's 75% lies between two figures. The scenario's voter needs
74%, so less would excuse the very refusals that we set out to remove. And an undeclared 10 Mbit/s link is estimated at as little as 8.6, of which measuring and second tries take a tenth.

## Credit from acks

On a host at load 200, the audit's voter went from 10 to 2 Mbit/s while idle, accepted 13,112 votes, and 5,815 reached nobody. Stopping the real process for 100 to 500 ms
at a time, with 60 ms between, gave the same every time. Traces of that and of a simulated fall to a tenth showed four causes:

- **Acceptance trusted the estimate until a detector said otherwise.** The detector forgot a miss 1 s after the sending, and a stalling node takes longer than that to notice one.
- **The short uplink went to votes that were already spread.** The full modem's queue lost the questions to witnesses, so 500 KB of acked votes were queued again. Being older,
  they went ahead of the 340 KB that nobody had.
- **A gain of 1.2 keeps the modem's queue full,** so a sixth of the second tries were lost too.
- **In a small network the first votes go without an ack,** and are left to a recovery that a busy voter does not serve.

Now the votes without an ack are bounded by what was acked in the last 200 ms. That needs no estimate and no timeout. Votes that no carrier has acked go first on a short
uplink, which is given less while its queue stands. Second tries go ahead of first ones, and votes sent without an ack go to a carrier too if the uplink is then in trouble.

The simulated falls are of a lone voter among 30 nodes, for 6 s, from 10 to 1 Mbit/s under about 7 Mbit/s of votes: seeds 1 to 8, with votes of 1 KB and of 300 bytes.
The rows "without" are from a version shortly before the last, whose whole delivered 99.84% with 4 runs under 99.9%.

| design | mean delivered | runs under 99.9% |
| --- | --- | --- |
| before (seeds 1 to 3) | 75.8% | 6 of 6 |
| without the credit | 94.1% | 16 of 16 |
| without unacked votes going first | 94.2% | 15 of 16 |
| without the lower gain | 99.84% | 8 of 16 |
| **all** | 99.89% | **5 of 16**, the worst 99.36% |

| real, 16 nodes, 5,000 votes a second offered | delivered before | delivered |
| --- | --- | --- |
| the voter stalls, 10 Mbit/s | 55% to 60% in 3 runs | 100% in 4 runs |
| the voter stalls, then 2 Mbit/s | 26% to 49% in 3 runs | 100% in 3 runs, **80.5%** in one |
| no stalls, both rates | | 100% |

Versions just before the last lost up to 0.9% in about half of the stalling runs at 2 Mbit/s. Where we looked, it was a few datagrams.
`loud-voter` at 500 nodes, seeds 4 and 5, still has every cast accepted and delivered, with a p95 of 0.436 s and 0.404 s. `vote-storm` at 100 nodes has 0.344 s before and after.

What we tried and dropped:

- **A first credit of 512 KB.** With it a burst of 1,200 votes of 1 KB, after an unseen fall to 2 Mbit/s, lost nothing, where 1.5 MB loses 12% to 17%. But on a healthy link it
  refused 60% of that burst, which the checker forbids: the burst is over before the first ack can come. No rule that answers a cast at once can get both right.
  Holding the answer back until there is credit could, and we have not built that.
- **One patience for all times.** At 400 ms the falls lost up to 1.7%. At 300 ms a 1.5 MB block on the downlink caused up to 0.9% of needless refusals. So it is short, and
  longer while shreds arrive. A fall during a block is therefore seen later.
- **Overdue from the cast on.** The tail of a burst then looked overdue while it waited in the outbox, and 12% of a 500 ms burst was refused.
- **Asking no witnesses while the queue is long.** It gained nothing: 99.86% without it.
- **Keeping a miss for a second after it is noticed.** We blamed that for needless refusals after a burst, wrongly. One lost parcel at the end of a burst outweighed the few acks that
  still came, and so the uplink is now short only if votes are overdue too.

A voter whose queue is full when the link falls can still owe 1.5 s of the old rate. And the uplink's pacer does not make up for a stall, so a stalling node whose
estimate has followed the fall sends only a sixth of that. We suspect that in the run of 80.5%, but have no trace of it.

## Using the fallen link

The fall to a tenth still broke the promise in 31 of 48 runs (seeds 1 to 24, both sizes of vote). We guessed that the voter owed too much. It did not: it owes
110 to 250 KB under the steady load, which is one round trip, and 300 to 400 KB when the credit closes. The fallen link carries that in about 3 s of the 5.
In the traces the lost votes had not been acked by anybody until their window was all but over, because the link was spent on other things or idle:

- **Questions and second copies.** The full modem lost the questions to witnesses, so votes that were already spread were sent again. Questions went on at up to 500 a second.
- **The uplink was found short late, or never.** A miss counts at its timeout, and is forgotten a second after the sending. Held-up acks made the timeouts longer than that.
- **The same timeouts left the link idle,** with 280 KB owed.
- **A peer's round trip takes in a standing queue** within two or three seconds. The queue then seemed gone, the gain stayed at 1.2, and single votes were dropped at every try.

Each row adds to the one above. All are falls from 10 to 1 Mbit/s as before, with both sizes.

| change | seeds | runs under 99.9% |
| --- | --- | --- |
| before | 1 to 24 | 31 of 48 |
| no questions while votes are overdue | 13 of those | 14 of 26 |
| searches that were put off take 15% of the acked rate | 1 to 24 | 25 of 48 |
| a handoff is lost once a later one is acked, while votes are overdue | 1 to 24 | 1 of 48 |
| and also while the uplink is short | 1 to 48 | 0 of 96 |
| the limit follows the last 200 ms too; without two changes listed below; other work merged | 1 to 48 | 3 of 96 |
| round trips are kept from the start of the shortage | 1 to 48 | 1 of 96 |
| no pause between tries on a short uplink | 1 to 96 | 2 of 192 |
| a gain of 0.95 under a standing queue, not 0.8 | 49 to 96 | 0 of 96 |
| **the same, on seeds that no choice was made on** | 101 to 148 | **0 of 96, the worst 99.993%** |

Without the limit on searches, a late version had 4 of 70 runs under 99.9% against none. `loud-voter` at 500 nodes, seeds 4 and 5, has every cast accepted and delivered,
with a p95 of 0.436 s and 0.404 s as before.

What we tried and dropped:

- **Putting searches off whenever 32 KB are overdue.** A voter that sends much twice because of mute carriers is often that far behind. It then found them later, and lost 0.3% on three
  more of 32 seeds. So more must also be overdue than was lately acked.
- **Putting them off with no budget afterwards.** They all began at once, at 4,000 questions a second, and filled the modem again.
- **Counting every miss while the queue stands,** and **parcels of at least four datagrams.** Neither changed anything when taken out alone.

What is left:

- **A fall to 0.8 Mbit/s** breaks the promise in 17 of 38 runs, with a mean of 99.5%. What is in flight then needs nearly the whole window.
- **The burst after an unseen fall** is as it was: 1,200 votes of 1 KB need over 5 s at 2 Mbit/s. Only holding the answer back can mend it, and `Node.Vote` is documented never to wait for the network.
- **All the fast nodes of 30 turning mute** loses 12% to 34% on 9 of 32 seeds, and 0.2% on one more. Before these changes it lost 10% to 35% on 13. The uplink is then full of second copies that are swallowed too,
  and as they are acked the credit stays open. Mute carriers together with a fall to a quarter lost about a third, before and after.
  [Trying carriers side by side](#trying-carriers-side-by-side) mends the first of these.

## Trying carriers side by side

The seeds that lost votes to mute carriers were within the promise. Each mutes 5 of the 30 nodes, and leaves 16 or 17 honest ones that are not behind NAT.

We blamed the credit, wrongly. Traces of two seeds showed the voter giving everything to the crew, which was one node. A verdict on it took 1.2 s, and the next crew was the next
fastest node, mute too. Going through five of them took longer than the window.

Now a voter that has just had a parcel swallowed ignores the crew, and draws an unproven carrier less often with each parcel that it has given it. One round of verdicts then finds
working carriers, which get nearly all the rest. A second try that its carrier echoed now counts as proof too, since second tries are most of what is sent then.

All runs are of the lone voter among 30 nodes, with 500 votes of 1 KB a second, on seeds 1 to 32 unless a row says otherwise.

| case | design | mean accepted | runs under 99.9% delivered |
| --- | --- | --- | --- |
| the 5 fastest are mute | before | 99.9% | 10, the worst 65.9% |
| | side by side | 100% | 0 |
| | **and second tries as proof** | 100% | 0 |
| the same, seeds 101 to 132 | **both** | 100% | 0 |
| | both, and refusing while 256 KB of swallowed votes are unseen | 75.3% | 0 |
| | side by side, and refusing at 512 KB | 91.2% | 0 |
| the same, 750 votes a second | **both** | 99.9% | 0 |
| up to 10 fast nodes are mute | side by side | 100% | 1, at 99.88% |
| | **both** | 100% | 0 |
| up to 20 are mute, beyond the promise | **both** | 100% | 2, the worst 98.7% |
| 5 are mute, and the uplink falls to a quarter | **both** | 52.7% | **32, a mean of 68%** |

We built the credit that closes while swallowed votes are unseen (`votes-refuse-while-unseen`), and dropped it. At 256 or 512 KB it refused votes that would have arrived. At 1 or 1.5 s of the uplink it changed
nothing, in the last two rows either.

The last row is what is left. In its trace the searches wait for the short uplink, so the mute carrier's parcels get their verdicts at an age of 2 to 5 s, too late for a second copy.
Refusing while 1.5 or 2.5 s of votes are unconfirmed on a short uplink accepted 31% and 42%, and delivered 61% and 63% of that.

## Mute carriers on a fallen link

Traces of seeds 1 and 2: the lost votes were cast from about 0.5 s before the faults to 2 s after. The fall can show after about 0.5 s, when 250 votes have been accepted
and some 100 earlier ones are unspread: 0.4 MB. The fallen link carries about 250 votes a second, 1.4 MB in a window. So the loss was avoidable. But the voter accepted
800 to 1,000 votes after the faults, and fed mute carriers for 2 s. Each row adds to the one above, on seeds 1 to 16.

| change | accepted | mean delivered | runs under 99.9% |
| --- | --- | --- | --- |
| refuse on a short uplink until a later parcel is witnessed | 42.6% | 68.8% | 16 |
| write off a failed carrier's other parcels without a search | 37.3% | 97.8% | 11 |
| try carriers side by side from the start of the shortage | 41.7% | 98.2% | 13 |
| oldest first while wary | 41.6% | 99.94% | 3, the worst 99.73% |
| dropped: favour carriers that echo | 42.2% | 99.83% | 2 |
| dropped: and go on with begun searches while swamped | 46.4% | 99.82% | 3 |

The last row broke all 8 falls to a tenth. We also dropped the refusal of the first row. With it the fourth row had only 98.99% on seeds 101 to 116, the checker found too many
refusals in 25 of the 32 runs, and so it did in 1 of 8 plain falls to a quarter, which passed before.

**The fourth row without that refusal** is what we kept. On seeds 1 to 16 it accepts 45.2% and delivers 98.7%, with 8 runs under 99.9% and the worst at 92.6%.
On seeds 101 to 116 it delivers 96.4%, with 9 runs under 99.9% and the worst at 80.5%, so the refusal did buy delivery.
The case was not yet within the promise.

## One bound, and casts that wait

Three losses were left: mute carriers with a fall to a quarter, a fall to 0.8 Mbit/s, and a burst after an unseen fall. Each earlier attempt had added a rule, and all
had one cause. A cast was answered at once, so to take an honest burst the node had to risk 1.5 MB, and 1.5 s of queue, on a link that it had not seen at work.

Now a cast waits unsigned for up to 2 s, and the risk can be small. At each step of a vote's way, the node owes at most an allowance and what is normally in flight there at the
rate that was just acked. [The protocol page](../docs/protocol/votes.md#credit) has the three lines.

All runs are of the lone voter among 30 nodes. "Before" is on seeds 1001 to 1032. "Now" is on seeds 9001 to 9064, which no choice was made on.

| case | delivered before (worst) | accepted before | delivered now (worst) | accepted now |
| --- | --- | --- | --- | --- |
| 5 are mute, and the uplink falls to a quarter | 92.9% (57.2%) | 46% | 99.999% (99.945%) | 60% |
| a fall to 0.8 Mbit/s, 1 KB votes | 99.63% (95.5%) | 40% | 100% (100%) | 40% |
| the same, 300 bytes | 99.22% (94.5%) | 40% | 100% (99.998%) | 40% |
| 1.2 MB after an unseen fall to 2 Mbit/s | 88.4% (85.0%) | 100% | 100% (100%) | 71% |

Some of what is accepted now leaves after the last cast of the run, so the shares do not show a better use of the link.
`loud-voter` at 500 nodes, seeds 4 and 5, has every cast accepted and delivered. Its p95 is 0.468 s and 0.420 s, against 0.436 s and 0.404 s.

### What went

The first credit of 1.5 MB and its cut for lateness, the limits of 1.5 s and 0.4 s on the queue with their bucket, the rule for others' votes on the uplink, the second queue for
acked votes, wariness from the start of a shortage, the shorter life of a proof while wary, and the voter's preference for the crew.

We also took out each of the remaining rules, on 24 seeds and an early version. These had to stay:

| without | runs under 99.9%, against 2 to 4 with it |
| --- | --- |
| writing off a failed carrier's other parcels | 24 of 24, with mute carriers |
| putting searches off while swamped | 24 of 24, at 0.8 Mbit/s |
| the budget for searches | 8 of 24, with mute carriers |
| finding overtaken handoffs | 7 of 24, with mute carriers |

### What we tried

- **Credit for spreading that grows by proof,** as the credit for acks grows by acks. It lost nothing in the cases with 1 KB votes, but a sound link at 85% refused 5% of the casts, and one at
  twice its rate accepted 34% where 43% fit. With margins that mended that, it stayed open for a second after a fall, since proofs of earlier votes still came. The acked rate falls at once, so both bounds use it.
- **A fixed allowance for spreading.** With 256 KB a voter at 78% of its link refused casts beside mute carriers in 6 of 32 runs. With 512 KB it refused none, and 5 of 64 runs with a fall lost over 0.1%: the voter
  accepted 300 KB more on the fallen link before the first verdict. 450 ms of the uplink is 512 KB in the one case and 140 KB in the other, and had neither fault.
- **A wait of 0.4 s once a cast has waited in vain,** to keep the delay down under a lasting overload. It refused the 1.6 s of casts that were waiting, 1,300 where 150 had to be. So a voter that always
  casts more than its link carries now waits 2 s for each vote, as at a full TCP buffer. Its p95 from the call is 2.5 s. A caller that prefers a refusal sets a deadline.
- **The crew as the carrier.** It saves a hop in a small network, but may be 300 ms away, and what is in flight at a fall grows with that. Without the preference the worst fall went from about 95% to 99.89%.

Two older faults showed in the traces. The limit of a short uplink followed the acks down while the link idled for want of credit, and second tries then left at half its rate: one run lost 4.5%.
And a fast, near carrier that was known to swallow, at a 1,024th of its weight, still outweighed a slow and far honest one, so some votes went to four mute carriers in a row.

### The only relay

A test of the wait found a fourth loss. Where no peer can relay, the voter sent to the members without acks, so nothing closed its credit. With three members behind NAT and a fall from 10 to
2 Mbit/s, 62% were delivered, before the wait and with it. Now each member acks, and 64 seeds lost nothing. The checker flags that voter's refusals, as its model has one copy and the voter needs three.

### What is left

| case, seeds 9001 to 9032 | mean delivered | runs under 99.9% |
| --- | --- | --- |
| a fall to 0.6 Mbit/s | 99.98% | 1, at 99.53% |
| a fall to 0.5 Mbit/s | 99.75% | 6, the worst 96.7% |
| 5 are mute, and a fall to 1.5 Mbit/s | 99.98% | 2, the worst 99.63% |

A voter that sends 900 KB a second has 270 KB in flight to a carrier 300 ms away, before any rule can know of a fall, and 0.5 Mbit/s carries 250 KB in 4 s. Only a cap on
that amount would mend it, and would refuse votes on a sound link. In the last row the checker also finds too many refusals in most runs: second copies take the link that its model gives to new votes.

Among three nodes, a fall to a tenth lost 0.6% on one of 64 seeds, in a version just before the last. There a fifth of the votes were being sent twice even before the fall.

## Searches on an idle uplink

After gathering was merged, mute carriers with a fall to a quarter lost 0.23% on seed 9019. We suspected the merge, wrongly: 30 nodes do not gather. In the trace a swallowed parcel
waited 3 s for its search. Casts had stopped for want of proof, so the uplink was idle for half of that, yet searches still had only their 15%.

| design | seeds | runs that lost a vote | under 99.9% |
| --- | --- | --- | --- |
| before | 150001 to 150096 | 3 | 1, at 99.66% |
| one free search at a time for a carrier with no echo | the same | 1 | 1, at 99.67% |
| **searches may take what votes leave free** | the same | 0 | 0 |
| **the same, on seeds that no choice was made on** | 151001 to 151064 | 0 | 0 |

The share accepted stayed at 62%, and 32 falls to 0.8 Mbit/s lost nothing. On seed 9013 the checker finds too many refusals, 70 of 1,363 casts, and found 104 of 1,206 before.

## A rule that had to come back

The rule for others' votes on the uplink [went](#what-went) with the one bound. That was wrong: the credit counts only the node's own bytes, so a quiet voter stays within its 64 KB
however long its uplink's queue is. The lone voter of our trials had no such queue, and the test that has one runs only with `-long`.

In that test a tenth of the nodes replay every vote to 30 peers, and 3,602 pairs were lost. We suspected gathering, wrongly. The replaying voters had accepted votes of their own behind
seconds of their own replays. Most never got out. Those cast as the queue passed the window's length reached only some nodes. Counting every missing pair, owed or not, each such
voter on a slow link had tens of thousands, and no honest voter more than about 100.

Now a cast also waits while 500 ms of the votes' other traffic is queued. Relaying stops at 250 ms, so an honest node seldom gets there.

| | pairs lost | refusals | of those, at honest nodes | vote p95, s |
| --- | --- | --- | --- | --- |
| before | 3,602 | 972 | 0 | 0.50 |
| **with the rule** | **0** | **4,435** | **0** | **0.39** |

`larkspur`, `vote-storm`, `loud-voter` and `home-only` give the same report with and without it, at 150 nodes for 6 s on seed 4.

## Which rules can go

The aim was a package of under 5,000 lines, with the mesh's congestion control in place of its own. **That is missed:** it has about 7,450.
[`votes-own-rules.patch`](alternatives/votes-own-rules.patch) turns each rule off. The measure is the tests of falls, with `-long`.

| without | result |
| --- | --- |
| its own detector, with the mesh's `Limited` in its place | 7,751 pairs lost in 104 falls to a twentieth, against 3 |
| sending last what may wait in the modem | 49 pairs, and two deeper falls fail |
| writing off parcels on a congested uplink, with the gatherers' rule in its place | two seeds with mute carriers fail |
| the way round gatherers to every cell | No test fails. But `hostile-third` at 1,000 nodes delivered 99.993%, not 100%, with a p95 of 2.27 s, not 1.50. |
| **the tail probe, the slack for arriving blocks, and no trains after a second try** | No test fails, so they are deleted. With two more rules off, 120 fresh runs lost 51 pairs against 33, and 3 with yet another off. |
