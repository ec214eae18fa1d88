# A review of the groups of votes

A model that had not written [the groups](votes-groups.md) did all of this. Figures are simulated unless they say real.

## Losses on full uplinks

`TestVotersWithFullUplinksLoseNoVotesUnderHeavyLoss` has 20 nodes, 30% loss on every path and uplinks of 10 Mbit/s. It allows a node to lose 0.1% of about 12,000 votes.
It failed on one seed or another as unrelated timing moved. The first guess was that groups had caused it. They had not: `6a3d2fb8` loses as many.

Listing each lost vote by voter and second showed two patterns.

**The same few votes at 18 of 20 nodes.** So two nodes had them: we take those to be the voter and a carrier that is a voter too. A node with a full uplink served nothing but its own stranded votes, since "other nodes can serve the rest".
It now serves any slot that is past the window, within the same share of its uplink.

**Hundreds of votes at one voter, mostly the producer.** Its log of polls showed gaps of 2 to 4 s without a tally. A congested node polled once a second, half of the polls or their answers were lost,
and every other poll left out the owed slots. Old slots also yield to newer ones until their last 4 s, which so held about one try.
A congested node that has just asked for late votes now polls one peer every 200 ms, and always for the owed slots.

| build | seeds | lost, summed over nodes | the worst node | seeds over the limit |
| --- | --- | --- | --- | --- |
| `6a3d2fb8` | 19 of 4 to 23 | 347 | 178 | 1 |
| `d4720439` | 4 to 23 | 398 | 12 | 1 |
| serving old slots, and polling sooner unless the node's own votes are in arrears | 16 of 1 to 24 | 312 | 291 | 2 |
| polling sooner in arrears too, and always for the owed slots | 1 to 24 | 33 | 9 | 0 |
| all changes of this page, on fresh seeds | 101 to 132 | 42 | 18 | 1 |

The third row was a wrong guess: at this loss some own vote nearly always lacks its ack, so the exception was the rule. It does show that serving old slots ends the first pattern by itself.
What is left is a few votes at one or two nodes, and 18 at one that does not vote on seed 125. We did not trace it. One suspect is `seek`, which does nothing while links are jammed, so a loss from over 5 s before a jam is never owed.
A trace must read only plain fields: asking `congested()` in a print moved the seed.

## No node was narrow on fast links

In the first real run, all 21 nodes took all 256 groups. A node compared its own uplink, over 1.4 Gbit/s between namespaces, with its peers' claims, which are believed up to a gigabit.
So each was the fastest of its neighbourhood. It now caps its own alike, and 10 to 12 of the 21 were narrow. Any data centre would have had no gain.

## A false `unknown` in an idle network

One real stream was told `unknown` of a time with no fault and no votes. After 64 periods, half of the answers to polls show an older page. An idle node polls once a second and waits 5 s, so one period in 32 found no witness.
Choosing pages by the clock would need every peer upgraded, and leave two tries. The asker now polls every 200 ms in the last 3 s, which should leave about one period in 100,000.

## A starved voter's count

`vote-storm`, 200 nodes, `--per-machine 20 --slowdown 1.55`, one reader in ten, 15 s, 74,000 votes.

| build | `vote_unacknowledged` | delivered, % | block p95, s |
| --- | --- | --- | --- |
| before | 11,794 | 99.9998 | 1.16 |
| the outbox keeps a vote for 3 s more | 1,273 | 99.9919 | 1.21 |
| **it gives the vote up as before, and only the count waits**, for the push and then for one witness | 154 | 99.9999 | 1.14 |
| the same, another seed | 234 | 100 | 1.14 |

A starved push takes 4.5 s and more, and the voter counted at 5 s. The second row lost votes, probably of killed voters, since holders collected them 3 s later.
The last two rows leave out votes of the last 4 s, whose count was not due when the run ended. We did not trace the rest, which still gives some voters the note `votes_unspread`.

## A voter whose contacts have all restarted

Its contacts had agreed with its census while all were cut off. Their successors have no counts of that time, so nothing ever disagreed, and the other side was told of 0 of 200 lost votes.
Recalling at every restart of a contact would have each voter of a large network recall all the time. So a voter recalls only the periods from before it met its eldest live holder.
A narrow voter's polls had no periods. They now carry the forwarded ones, which also keeps a node that becomes narrow from dropping what it forwards. Both kinds tell of 200 of 200.
It covers the latest 64 periods in which the voter cast.

## Votes beyond a policer

In `TestVotesThatOverflowAPolicedDownlinkMakeNoBlockLate` a downlink passes 400 packets a second, and the votes need 1,000. The standing guess was that the push ignores the node's claim.
Counting what each peer sent it showed that the push keeps to it, with about 250 packets a second. Two other things came on top.
The node fetched 50 to 260 a second, since it judged its room by the votes that came, which the policer kept low. And with its fast uplink it won a crew's lottery, and was handed up to 220 a second.

| change | the slowest block of seeds 0 to 3, s | votes at that node, of 60,000 |
| --- | --- | --- |
| none | 30.7, 8.0, 8.9, 26.9 | 19,500 to 21,000 |
| it fetches only if the votes in its peers' tallies fit | 17.1, 2.1, 1.5, 18.3 | 14,100 to 16,700 |
| crews leave out a downlink that is too slow | 11.0, 8.0, 8.9, 25.6 | 19,400 to 20,300 |
| **both** | 1.2, 2.1, 1.5, 2.1 | 13,200 to 15,100 |

So such a node gets about a quarter of the votes, where it got a third. We chose the blocks: it has to be told of most votes as lost either way.

## On real nodes

A script ran 21 nodes in network namespaces, one of them behind two sentries. Seven voters cast about 130 votes a second in 8 groups, a quarter of the calls with `wait`.
Nodes read all, some groups or nothing, and six opened and closed streams at random, with and without `window=true` and after pauses of up to 40 s. Faults were kills, pauses and partitions of 2 to 26 s.
Each accepted vote that a stream was owed had to come, or to lie in the time of a `missed`. With no fault near, it had to come.

| run | votes owed | of those, to windows | lost and told | lost, on a stream that ended within 45 s or of `977975b4` | silent |
| --- | --- | --- | --- | --- | --- |
| no faults, 130 s | 102,322 | 1,777 | 0 | 0 | 0 |
| faults, 240 s | 161,749 | 6,359 | 1,902 | 554 | 0 |
| faults, 420 s | 277,659 | 10,345 | 2,277 | 2,488 | 0 |
| faults, 300 s, half of the nodes `977975b4` | 444,141 | 6,857 | 8,693 | 241 | 0 |

No stream repeated a vote, carried one of another group, or was told of more than it lacked. No run had an `exact` count, so those were not tried. Without faults every window was whole within 1.5 s.
