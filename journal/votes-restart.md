# Restarting in a vote storm

All figures are simulated, at 200 nodes and 5,000 votes a second.

## The problem

`crash-loops` and `crash-waves` broke promise 5 on their first run: 11 and 18 restarted nodes never got a vote from the 2 s before their start.
No earlier scenario restarted a node at this rate. Running nodes lost nothing.

A starting node lacks the whole window, 25,000 votes, of which 5,000 expire each second. It fetched the oldest first, at 7,000 a second.
So it stayed at the edge of the window, where a vote has one try. A lost datagram or a false hit in a filter was then final.
A trace of one node's wants showed three more causes:

- A peer with 20 Mbit/s was asked for 3,100 votes and sent 680. All 3,100 were charged to the rate.
- Fetches that ran side by side all began at the oldest slot.
- Fetched votes counted as the network's load. On a 50 Mbit/s link the node took its downlink to be full of pushed votes, and stopped fetching for 0.3 s at a time.

## What was changed

| step | `crash-waves`: restarts that lost a vote, of about 200 |
| --- | --- |
| before, seed 1 | 18 |
| a burst of 12,000 votes, slots that are being fetched last, and a refund for what an answer leaves out | 1, 1, 0, 1 on seeds 2 to 5 |
| and: no more of a peer than it gives at once, the next poll at once if that leaves some, and no load from votes signed before the start | 0 on seeds 1, 2, 3 and 5 |

The changes within a step were not measured apart. The second step also has the refund of unanswered wants.

## Options that were not built

| option | why not |
| --- | --- |
| Fetch the newest first, since the node may have had the oldest before it crashed | By arithmetic it reaches a vote from 2 s before the start 0.3 s before that expires. There would again be one try. |
| Skip the slots that are about to expire | It gives up votes that a longer restart needs. |
| Raise the steady rate | With the push it would pass 12,000 a second, which a node takes for an overload. |
| Never ask two peers for one slot | A mute peer would hold its slots for a whole timeout. |

## Limits

Recovery still takes at most 30% of the downlink. That is about 8,700 votes a second at 50 Mbit/s, and under the rate of expiry below about 30 Mbit/s.

## A downlink that is only a guess

In `fast-chain-faults`, restarted DSL nodes still lost votes from just before their start. A trace showed that such a node took its 50 Mbit/s for 100, and knew nothing yet of the blocks.
So it judged that there was time for the whole window, and spent the first second, while its link was still free, on the oldest votes. After that a quarter of each answer came.

Simulated, 200 nodes, 20 s, seeds 2 to 4 or the first two. Each run has 40 restarts after 5 s away.

| order | restarts that lost a vote of the last 2 s | older votes missed, in thousands |
| --- | --- | --- |
| the oldest first, if the estimate leaves time | 1, 2 | 157, 101 |
| and the room is halved after each short answer | 2, 3 | 170, 121 |
| the last 2 s first until answers come whole | 1, 1, 3 | 267, 212, 256 |
| always the last 2 s first, then the newest | 0, 0, 0 | 281, 250, 270 |
| **always the last 2 s first, then the oldest** | **0, 0, 0** | **227, 189, 209** |
| the same, but older votes before slots that are being fetched | 0, 0, 0 | 189, 145, 177 |

The rule with no estimate won. Its price is about 2,000 more votes from over 2 s before each start, on fast links too. The last row had late blocks on two seeds, and the chosen one on none.
Other rows had them too, so that may be chance.

## Two askers on one downlink

A real run of `fast-chain-faults` on `92772d5` had two nodes that missed over 1% of their votes. The simulator shows that release losing votes of the window in every run.
It also loses due ones once the absence is longer: with all DSL nodes away for 12 s, the worst of 150 nodes missed 2.4%, 0.1% and none on three seeds. Of 24 real nodes the worst missed 0.8% in one run of three.

The changes above, and the pull's one clock, had ended that. The worst node had 100% in those six runs, and in six of the scenario itself at 300 and 500 nodes.
But with eight DSL nodes returning among 20, two seeds of eleven still lost a few votes of the 2 s before the start.

Their traces showed 60 to 98 Mbit/s being sent to a 50 Mbit/s line for three seconds. Recovery and the pull of blocks each asked for all that the push left. The pull counted
recovery's answers only as they arrived, and half of them did not. So each try halved what a slot lacked, and nine tries were too few for 1,300 votes.
One node also waited 0.9 s after its first want: with no vote to go by, it had charged each as 1 KB.

| change | why |
| --- | --- |
| A want books its bytes on the pull's clock. | Votes expire and blocks do not, so the pull waits. |
| The refund goes by bytes, not by votes. | It corrects the guess of their size. |

With both, 24 seeds of 24 lose nothing, those two among them. We did not measure the two apart. `NodesOnDSLThatRestartUnderTheFastChainGetTheirVotes` is that run, and fails on four seeds of four on `92772d5`.

That first form was wrong in three ways, which a count of what arrived at such nodes showed (70 nodes, 7 of them on DSL and away for 5 s):

| fault | effect | cure |
| --- | --- | --- |
| A lost answer kept its booking, and a booking went by the pull's limit, which can dip. | The pull stood still for up to 7 s, for live blocks too. | All that has not come is refunded, bookings go by the link's estimate, and live blocks pass them. |
| Slots that were being fetched were asked of a second peer. | 11,000 votes came twice at each node, and recovery took 6 MB where 2.8 were owed. | Not while the downlink has a backlog, unless the slot is near the window's end: 1,900 to 5,200, and 4 MB. Without that exception mute peers cost votes. |
| The first poll waited up to 200 ms after the first contact. | The link was idle then. | 50 ms. We saw no gain from it alone. |

We did not build a pause of catch-up while votes are lacking. A false tally could hold it, and it would idle a fast link.

## Without an estimate

The test passed on 16 seeds of 16 while the pull had a limit of its own. Once that went, it lost a few votes of the window again. These did not help:

| build | seeds that lose a vote |
| --- | --- |
| unchanged | 1 of 12 (14) |
| the first poll after 200 ms again | 6 of 22 |
| a second peer from an age of 2.5 s | 4 of 24 (19, 20, 24, 25) |

[A pause of catch-up while many votes are awaited](alternatives/catch-up-waits-for-votes.patch) delays the last missed block by about half a second. Its run on those seeds did not finish, and it fails the test of bookings.

A trace of every tally, want and answer showed why. The oldest owed vote expires 3 s after the start, and the first tally comes after 0.5.

- The link overflowed throughout, also where its rate was declared. Old blocks took up to 46 of its 50 Mbit/s while votes were awaited, since a booking at a guess of 100 lasts half as long as it should, and nothing is booked between two wants. An answer brought 20 to 80% of its votes.
- A try took about 0.5 s: a wait for the next poll, and two round trips behind a full queue. A filter also hides 2% each time, so a slot of 1,300 votes needs three tries on a perfect link.
- A slot that lacked 4 votes waited for the downlink's room like one that lacked 1,300.

Three rules answer these, and none reads a rate. They go by what the latest tally shows to be lacking.
A loss is too rare to tune by, so we measured the *margin*: the greatest age at which a node still lacked a vote of an owed slot. At 5 s it is lost. These runs have eight DSL nodes, 6 s away.

| rules | nodes | mean age | worst |
| --- | --- | --- | --- |
| none | 16 | 3.84 s | 4.9 s |
| polls every 100 ms, and the last 16 votes asked of every peer | 16 | 3.45 | 4.6 |
| no old blocks while over 1,000 votes are lacking | 32 | 3.34 | 4.4 |
| that and the polls | 32 | 3.24 | 4.1 |
| **all three** | 32 | **3.11** | **3.8** |
| all three, with polls every 50 ms, 500 and 8 votes | 16 | 3.24 | 3.7 |

Stopping at 500 or at 2,000 votes made no difference. The test now passes on seeds 14 to 37, where 2 of the 4 that we ran just before had failed.
The last missed block comes 0.1 to 0.2 s later. We had feared that a false tally could hold catch-up. It does so only until the next answer, and never once the votes from before the start have expired.

## Owed votes do not expire with the window

Both rounds above made the node faster in a race that it has 3 s for, and the loss came back. All figures are simulated, unless they say otherwise.
"Mass" is `larkspur` for 27 s with `--per-machine 20`: at 4 s, 8% of the nodes lose power for 5 s, and 8% are cut off for 15 s.

At 1,000 nodes, 27 of 80 restarts lost votes. The restarted nodes that we traced lagged by 650 to 790 ms while they opened hundreds of sessions.
The slowest got the first answer to a poll 5.4 s after its start. That answer showed 888 votes of the 2 s before the start, and the node did not ask, since they were over 5 s old.
No order of wants can win that. The bytes are no limit: 20 s of 500 votes a second are 2 MB.

So the deadline moved. Peers keep votes for 20 s, and a node fetches those that it is *owed* for as long. A poll that begins earlier asks for a longer tally, so the wire is unchanged.
One datagram holds a tally of 20 s, and not one of 24. Old votes take at most half of the memory for votes, which is 13 s at 5,000 a second: 66,000 votes in place of 40,000, or about 8 MB more by arithmetic.
The quick polls, the pause of catch-up and the rule for the last 16 votes were deleted.

| `fast-chain`, 70 nodes, all DSL nodes away for 5 s, seeds 1 to 3 | votes that came twice at the four slowest nodes | late blocks |
| --- | --- | --- |
| before | 3,000 to 15,500 | 5, 9, 0 |
| 20 s, and the three rules deleted | 3,000 to 10,400 | 0, 1, 0 |
| **and an owed slot is asked of one peer at a time** | 500 to 2,000 | 2, 0, 0 |

Mass then lost no vote of a window. Three things had to follow from the longer time:

- A voter at its rate limit has more owed votes than its burst allows, so those past the window have a bucket of their own.
- A loss is still counted after 8 s, so an owed vote can come after it was counted. It is then regained. The census has to know that too, or it raises the voter's count, and every other node counts a loss.
- Our first version fetched again what it had itself forgotten for memory, and dropped it: 515,000 votes in one run. Runs of 17 s were too short to show that.

We did not build a lease, by which a holder keeps votes only while somebody asks. The slowest nodes had reached nobody when their first votes expired.
Nor does a node stop asking once a tally agrees: that peer may have restarted with it.

### Until when

Owing the first 5 s of every run changed what six tests of running nodes saw, and is no bound on a slow start. So it lasts until the node is ready.
We first capped that at 20 s. Then a real node, one of 80 that restarted on eight cores, was ready after 23 s. The cap is now a minute, and the lag must have ended too.

In a real run of 2,000 nodes after that, no restarted node lost a vote. Two of 160 that had been cut off did, while their machine was full for 10 s after the partition. Both were unready then.
So a running node is owed votes again if it lags while it is unready, or lags by 0.5 s. We did not reproduce that loss in the simulator.
On four seeds of an overloaded `machine-faults` at 400 nodes, the rule brought about 30,000 more votes a run, and violations of promise 2 went from 218 to 208. The votes' p95 rose by 0.3 to 0.7 s, in which those late votes count.
Without lag it does not apply: by arithmetic, 8 s of a storm would delay a DSL node's blocks by seconds.

### Running nodes

What mass still lost at 400 nodes and `--slowdown 1.7` was nearly all at nodes that had not restarted. Each row is a pair of runs on five seeds.

| rule | seeds that break promise 5, without and with | lost pairs in 100,000, mean | kept |
| --- | --- | --- | --- |
| [Any lag gives 3 s more](alternatives/overtime-under-lag.patch), to relays too | 2, 1 | 11, 68 | no: the votes' p95 also rose on four seeds, by up to 1 s |
| A silence of all peers is added to the window, up to 3 s | 4, 1 | 19, 26 | yes |
| A slot of which the node has half is completed for 3 s more | 2, 0 | 30, 2 | yes |

The second is for the small side of a partition. A node that we traced got no answer for 6.5 s, and then saw votes of 5 to 7 s in a tally. It helps the worst node, and not the mean.

The third is for a vote that leaves a slow voter near the end of its window. Without the condition, every node that returns would fetch 3 s more.
It has a price in `vote-storm` at 100 nodes with `--per-machine 20 --slowdown 1.3`: on four seeds the blocks' p95 rose by 1 to 13%, to at most 1.06 s, while lost pairs fell four to seven times. We chose fewer losses.
A loud voter that also produces, and whose uplink falls to a twentieth, had lost pairs in 1 run of 150: one vote, which 25 of 30 nodes held. That seed now passes, and 1 of 500 loses two pairs. We did not trace that one.

### What is left

With the changes to the pull and the handshakes of the same day, mass at 1,000 nodes keeps every promise on three seeds, and `fast-chain-faults` at 500 on two.
`machine-faults` with `--per-machine 20 --slowdown 1.2 --seed 52` does not: 14 restarts lose votes from before their start, and one node 280 later ones. Blocks are late there too.
In a smaller run of that kind, one turn of such a node took up to 5 s, going by its log.
