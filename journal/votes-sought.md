# Fetching votes for as long as peers keep them

## The problem

Five losses had been listed apart. They had one cause: some node still had the vote, and tallies or the census showed that, but recovery had given up at 5 or 8 s.
That limit served the promise that no vote is old. [Old votes are now marked](votes-reports.md), so it served nothing.

| case | the trace |
| --- | --- |
| Schedule 191200804v | 21 of 52 nodes lost power, and 32 were paused. Three votes reached six or seven nodes, and never the other six or seven that ran. That fits two groups which each heard their own side, and met after the window. |
| Schedule 191200316v | Three votes of a voter behind NAT, cast under 10% loss while four nodes restarted, ended at 12 to 16 of the nodes. Recovery had spread them that far when their window ended. We did not trace why they began late. |
| 20 nodes under 30% loss | Simulated with uplinks of 10 Mbit/s, the producer lost most, up to 1.4%. By the code, it fetches nothing while its uplink is backed up, and polls once a second while that is congested, so it had few tries. Other votes were only at their voter, which serves nothing then. |
| An only sentry's judge fails | The sentry gave the votes up at 8 s. |
| A guard bars a node for 9.5 s | The first votes were 9.5 s old when it heard again. |

## What was built

A node [is owed](../docs/protocol/votes.md#old-votes) any slot in which it finds a loss. Owed slots already had their polls, limits and order, for starts.

| option | verdict |
| --- | --- |
| Always compare 20 s | Not built. A tally would be 2.5 times as long at every node, for losses that are rare. |
| Relay old votes too | Not built. Nodes of the last release refuse them, and a replay would cost a push. |
| **Owe what is found missing** | No new message. Nothing changes on the wire until a vote is lost. |

Lost pairs of about 240,000 in each of six simulated runs, with 20 nodes, 30% loss on each path, five voters, and uplinks of 10 or 20 Mbit/s:

| | all six | the worst node |
| --- | --- | --- |
| before | 1,760 | 158 |
| a counted loss is owed | 1,365 | 85 |
| and a voter shows and serves what it gave up, and a long tally makes its receiver seek | 19 | 1 |

Those 19 are one vote that never left its voter. Readers were told of it. The real runs that first showed this loss were not repeated.
With 30% loss at each end of a path, or 51% in all, the second row still lost up to a quarter of the votes at a node. The third was not run there.

## Wrong guesses

- Seeking was first allowed only when the node might fetch at that moment. Just after a cut its queue is full of the window's votes, so a cut of 17 s lost its first 7 s. It now asks only whether the downlink has room.
- Polls that all began at the owed slots left no room for old periods in their answers, so a partition's losses were counted 12 s later. Every other poll is now a usual one.
- A test of a judge that stays away for 40 s showed a silent loss. Nobody polls a validator, and its own polls had only the last four periods, so no other node learnt of its votes. It now shows those periods until a peer's digest agrees.

## Clocks that are set back

A restarted voter that hears only restarted peers cannot know which [lap](bugs/clocks-set-back-lose-votes.md) is free, and the nodes that kept running took its votes for replays.
A record of laps on the voter's disk would not help one with a new disk, nor against a hostile voter. So a node now keeps 4 bytes of each forgotten vote's ID, up to 1 MB, and refuses by time and lap only beyond those.
That moves the bound from a step of 20 s to 70 s in a storm, 8 minutes at 500 votes a second, and 35 at 20. [What is left](assumptions.md#a-replay-or-a-new-vote).

## A fall to a twentieth

One run in 200 had lost 0.13% of a producing voter's votes. It [never came back](bugs/fall-to-a-twentieth.md) in 1,000 seeds, so no fix can be shown. So we measured deeper falls of that voter, eight seeds and about 460,000 pairs each:

| the uplink falls to | a 30th | a 40th | a 60th |
| --- | --- | --- | --- |
| lost pairs before | 3,277 | 9,483 | 14,384 |
| now | 1,262 | 4,965 | 12,458 |

That is a gain and no cure, so the known issue stays, in the row of votes that do not fit.

## Cost

After a partition a node fetches up to 12 s more of votes, behind its missed blocks. A real loss is reported after about 20 s in place of 8. `drop_vote_never_came` now counts votes that are then regained, so the note `votes_missed` takes those off.

Old votes could crowd out new ones on a downlink that has just recovered. In 12 simulated runs with 4,000 votes of 1 KB a second and falls from 100 to 2 Mbit/s, neither build lost a vote from 3 to 13 s after the recovery, and this one regained 2,500 to 16,000 older ones.
On real processes that shared three cores of an overloaded machine, that case lost over 1% in 2 of 7 runs of this build, in 2 of 2 just before it, and in none of 4 of the last release. That is not traced.
