# Gathering votes

**Problem.** On small machines a packet costs about 0.14 ms of CPU, and in `vote-storm` two sends in three were votes above the last hop. Every voter handed
every vote to 16 or more cells. Each handoff was acked, and most were passed on to a crew. The aim was 55 sends of votes for a node and second in the storm at
1,000 nodes, and 18 in `larkspur` at 2,000, with a p95 of 0.5 s.

All figures are simulated, seed 1 unless stated. Sends are for a node and second, and are averaged over the drain too, so only runs of one length compare.

## The roofline

A write to the socket holds 60 KB, and 5,000 votes a second are 1.15 MB. So the last hop needs 19 sends a second in the storm. In `larkspur` it needs 8.3, one a tick.
Above it, each batch that is spread enters every neighbourhood of about 40 nodes once. With *B* batches a second that is *B* / 40 handoffs a node, at any size of network,
and their acks and passes. A voter's batch held one vote, so *B* was the rate of votes. For 5 sends it has to be under 200.

## Who gathers

| option | why, or why not |
| --- | --- |
| the voter's own crew | Not built. All members know it, but at 2,000 nodes each of 45 crews sees 11 votes a second, so *B* hardly falls. It also lies anywhere in the world. |
| the crew of one neighbourhood that the time chooses | Not built. *B* is least, but every vote crosses an ocean once more, and one node sees all of them. |
| **the winner of the crew's lottery among the near contacts** | Needs no new session or message. A voter knows a part of its region's fast nodes. Its winner may know a better one, and passes the votes on. One or two such hops end at a few nodes in each region. |

So one lottery now draws the crew of every step. A gatherer is a carrier with one more flag, and the voter's checks of [carriers](votes-loud-voter.md) serve unchanged.
The crew's size follows the load, so no gatherer is planned above 30% of its uplink, and it changes every 4 s.

[votes-push](votes-push.md) says that senders cannot agree on a crew in a cell that they hardly know. For the last hop that was wrong: a table holds 12 contacts of
a neighbourhood, drawn by uplink, and the winner is usually among them. Handing votes straight to it saves the pass.

## What each part gains

1,000 nodes, 8 s and a drain of 2 s. The first row is the code before. The last three each leave one part out of the second. Audits came later.

| design | storm: sends | p95, s | upload | larkspur: sends | p95, s | upload |
| --- | --- | --- | --- | --- | --- | --- |
| before | 245 | 0.41 | 1.24 | 47 | 0.40 | 1.25 |
| **all** | **56** | **0.43** | **1.21** | **17** | **0.45** | **1.21** |
| no gatherers, and so no held acks | 220 | 0.39 | 1.23 | 42 | 0.39 | 1.25 |
| any delegate, who passes to the crew | 64 | 0.45 | 1.22 | 22 | 0.46 | 1.23 |
| every handoff acked at once | 61 | 0.43 | 1.21 | 19 | 0.45 | 1.21 |

What is left between the first row and the third is the last hop and recovery. In the storm, runs of 50 KB that the uplink no longer cuts in two took batches and answers from 45 to 31.
Slower polls took tallies and wants from 18 to 6, and in `larkspur` from 9 to 5. The block p95 stayed within 1% in every row.

On shared machines, 12 s and a drain of 5 s, against the [loser](alternatives/votes-every-voter-spreads.patch), which has only those two changes:

| | sends of votes | block p95, s | vote p95, s |
| --- | --- | --- | --- |
| storm, 300 nodes, 10 a machine: every voter spreads | 210 | 0.57 | 0.54 |
| **gathered**, two runs | **79, 86** | **0.49, 0.51** | **0.52, 0.53** |
| larkspur, 400 nodes, 20 a machine: every voter spreads | 53 | 0.78 | 0.69 |
| **gathered** | **27** | **0.76** | **0.78** |

## The result

| run | sends of votes | vote p95, s | votes' upload | block p95, s |
| --- | --- | --- | --- | --- |
| storm, 1,000 nodes, 21 s and a drain of 10: before | 196 | 0.37 | 1.31 | 0.421 |
| **the same, gathered** | **46** | **0.43** | **1.27** | **0.424** |
| **larkspur, 2,000 nodes, 30 s and 5** | **17.3** | **0.47** | **1.23** | **0.402** |
| storm, 3,000 nodes, 4 s and 2; before the audits | 48 | 0.44 | 1.28 | 0.422 |
| larkspur, 10,000 nodes, 5 s and 2; an earlier version | 22 | 0.46 | 1.21 | 0.466 |

Larger networks have more gatherers, since a node knows less of its region. At 10,000 nodes handoffs take 7 sends, against 3 at 2,000. The storm was not run at that size.

`hostile-third` and `free-riders` deliver 99.99% or more at every node, at 500 and 1,000 nodes. The fault suite's networks are too small and too quiet to gather.
So we also ran 24 of its schedules with 70 to 130 nodes and 300 to 600 votes a second. The same four failed with and without gathering, [for a cause in the overlay](deserted-nodes.md).

## The price

- **Delay.** A vote takes 30 to 60 ms longer, and 90 ms longer where all links are home links (`home-only` at 2,000 a second: 0.54 s against 0.44).
- **A mute gatherer holds a vote for 1.1 s.** Before, a vote had 16 first hops. The p95 in `hostile-third` at 500 nodes went from 1.3 to 1.6 s.
- **More code.** We hoped for less. But the voter still hands votes to the cells itself, on an idle network and as the way round a gatherer.

## What went wrong

- **A second try through another carrier lost votes in `hostile-third`** (99.901% delivered). All the fast nodes were mute, so one try followed another until the
  window was over. The second try now goes to every cell, and the voter does without gatherers for a term.
- **An echo proves too little.** A gatherer can send a vote to its voter's neighbourhood alone. Found by reading; in the test, 22 of 32 nodes went without it.
  Two parcels a second now need a witness from the other half of the ID space. The parcels between two audits are not sent again, which is a known gap.
- **Slower polls lost one vote in 5,000 at the worst home node.** Six tries in a window are too few on a lossy link. A vote that is still missing after 2.5 s now brings the next poll forward.
- **A full tick on the last hop made the storm's p95 0.47 s.** A run beyond one write saves no packet, so 50 KB end the tick. With that and crews planned on 30% of an uplink, not 20%, it was 0.42 s.
- **Held acks would have lengthened every timeout,** those for blocks too, since an ack is a sample of the round trip. A patient handoff takes none.
- **`hostile-third` at 5,000 votes a second** lives on recovery, and is at its limit with or without gatherers. Gathering made it worse: on seed 1 the worst of 300 nodes got 95.7%, against 98.9%.
  Smaller crews, random delegates and a second of brisk polls after each large loss did not help, and the last cost a voter on a fallen uplink some votes. The cause was that
  wants to mute peers used up the 7,000 votes a second that a node fetches. They are now refunded. On seeds 1 to 3 the worst node then got 99.95% or more.
  With the brisk polls too, one slow downlink got 97% on seed 3, so the margin is thin.

## An inflated timeout used up the window

One of 320 `-gathered` schedules, seed 183000267, lost 2,107 of 939,898 pairs. They were 43 votes of seven voters, and none got out.

1. All nodes lost power, and came back over 10 s. A handshake's round trip is counted from the first Hello, so a dial that waited for its peer to start measured seconds.
2. The next sample corrects `RTT` at once, but the smoothed figure starts from the handshake's and falls by an eighth a sample. A peer 45 ms away still had 0.6 s, and the longest timeout, 3 s.
   No sample after a handshake was over 1 s.
3. A one-way partition then cut voters off from their gatherers. They still heard them, so they did not suspect them.
4. A vote waited 3.06 s for an ack, and as long again at its second try. Meanwhile it was withheld from recovery. The third try, to every cell, was due after the window.

So the loss was avoidable. We had first suspected the partition's one direction, but that only kept the gatherers in the lottery.

| option | why, or why not |
| --- | --- |
| start the estimate anew when the first sample is far below the handshake's | Not built. It removes this source, but moves the timeouts of blocks too, and needs measuring on crowded machines. One late Pong would still inflate a timeout. |
| bound the wait for every carrier | Not built. A loud voter's full modem makes long timeouts true, and its uplink has no room for needless tries. |
| **bound the wait for a gatherer: its round trip and 500 ms, besides the slack and lags** | Two tries take about 1.2 s, whatever inflated the timeout. Shorter timeouts are as before. |

That seed now loses no pair. The directed test lost 310 of 320 before, and loses none.

**What is left.** A voter that uses ordinary carriers can still lose a vote in this way, if it draws two in a row that have inflated timeouts and do not ack.

## A gatherer that refused its own casts

In one real storm, and in a simulated one at 2,000 nodes (seed 31), one cloud node refused 3 casts. We guessed at a lowered estimate of its uplink, wrongly: it had full credit.
It had 4,150 to 4,276 handoffs that awaited acks, and casts were refused from half of the 8,192 on. That limit dated from when every voter spread its own votes and no node had so many.
Casts now need only the 1,024 places that they can take, and wait for those as they do for credit.
