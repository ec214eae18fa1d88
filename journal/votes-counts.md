# Counting what is unknown apart from what is lost

## The problem

Counts of lost votes were too high in some faults and too low in others. A node that hears nothing cannot tell a lost vote from a lost answer. It guessed "lost", and corrected its other counts by that guess.

## What changed

| fault | before | now |
| --- | --- | --- |
| [Votes arrive, and their answers do not](bugs/unanswered-votes-count-as-unspread.md) | `vote_not_spread` | `vote_unacknowledged` |
| [That voter also missed votes](bugs/own-votes-never-came.md) | Its own counted as `vote_never_came`. | The guess is deleted, and the census finds the loss. Until one comes, `seconds_without_census` says so. |
| A voter is listed late | Votes that were fetched after all counted. | They count when they can no longer be fetched. |
| [A node and its only peer miss votes](bugs/votes-missed-with-only-peer-uncounted.md) | 2 of 331 counted | A node with few peers asks for what they know of and never had. If the peer was stopped, the time shows instead. |
| [A sentry's last contact dies](bugs/last-sentry-refuses-and-overcounts.md) | 233 casts refused | It handed its votes only to contacts, though none was usable. Its validators now take them. |

The price of deleting the guess: with a peer that sends no census, a voter's own unspread votes can hide as many that it missed.

## Uncounted losses in a real storm

Of 2,000 real nodes in `vote-storm`, three lacked 614 votes that were in no counter. To repeat that, the scenario ran for 15 s with all nodes and the lab on one core:

| build | nodes | lost pairs | uncounted | at |
| --- | --- | --- | --- | --- |
| `92772d5` | 40 | 374,513 | 42,542 | the four nodes that were killed |
| these changes | 40 | 364,652 | 32,871 | the same four |
| these changes | 24 | 23,182 | 4,060 | the two that were killed |

No survivor had an uncounted loss. In the last run the nodes counted no lost vote but those of slow readers, and the lab read votes 14 s late at p95.
So the path is a reader's backlog: a stream counts a vote as missed only when it is evicted, and a kill takes the rest, and all counts since the last poll.
The large run's summary does not name its three nodes, so that they were killed ones is likely and not shown.

A dead process counts nothing, and its reader does see the stream break. What a live node can do, it now does: it counts an eviction at once, where it waited for the next read, and shows the backlog as `unread`.
An allowance for the last `unread` was written for the checker and removed, since a stale figure would excuse other losses.
At the end of a run the lab reads each backlog instead. The checker had also added the node's and the reader's count of the same missed votes, and now takes the greater.

Reading the code showed a second path. A vote whose first copy was dropped, and whose second still waited for the processor when its slot closed, counted twice among those that came, and hid another's loss.
A slot now stays open while its votes are queued (`TestAVoteThatIsDroppedAndThenQueuedHidesNoLoss`).

## An attempt to break what is left

A reviewer (a model) asked whether a validator could count the votes of the time for which its only sentry was stopped. It could: the sentry's peers keep their census for 19 hours, but the sentry ignores periods before its own start.
So this is not beyond a fix, and it is the case that was first seen on real nodes. It is no wrong answer, since `seconds_without_census` says that the count may be too low.

That is now built. A node keeps its peers' counts from before its start, as far back as they have no hole, and gives them as hearsay.
After 20 s without its sentry, a simulated validator lacks 610 votes and counts 610 as `vote_never_came`, where it counted none. It also counts one late copy as `vote_outside_window`.

## A vote that few nodes hold

`hostile-third` was simulated with 200 nodes for 21 s. `92772d5` lost no vote on seeds 31 to 57. With these changes two of seeds 31 to 42 did.
Seed 34 lost 65 of 1.5 million pairs, all counted. Seed 36 lost 141, and 38 nodes did not count theirs; with 15 s more, 36. The likely reason is that they never polled a holder.

Asking every peer for hearsay left none uncounted on that seed. It is not the rule, because one liar could then raise the count of every node, and not only of its own peers.

**The cause**, from a trace of each lost vote, was in no new code. The voter handed the vote to every cell, mute delegates acked it, and the first ack released it.
A repair needed peers to ask the voter for it. On seed 36 the first did so after 4.86 s, and on seed 34 the first repair came after 3.7 s.
By the code, a polled peer sends no want while it is fetching, or if it has more votes in that slot. Both are usual when a third of the relays are mute.

The voter now asks: a vote that only an ack has vouched for is sought at each polled peer whose tally differs, and one that answers without it counts as lacking it.
Later commits had reshuffled the seeds, so the change was applied to the commit that lost the votes. Seeds 34 and 36 then lost none, for 2% and 1% more upload.
Any change reshuffles them, so the evidence is `TestAVoterFindsOutThatItsVotesWereSwallowedThoughNoPeerAsksForThem`, which lost 235 of 320 pairs before.
It is not the whole cure: on a later base, seeds 31, 34 and 36 lost nothing, and seed 33 lost 37 pairs, all counted.
There the voter did find out, repaired the vote at 2.7 and 3.8 s, and had used both its repairs while peers still lacked it.

Once both repairs are used, a peer that lacks the vote is now handed it for its own cell. Seed 33 then loses nothing. Simulated as above, on the fresh seeds 101 to 110, with every loss counted:

| | lost pairs | runs with a loss | mean upload |
| --- | --- | --- | --- |
| before | 316 | 2 | 1.71 |
| into the cell from the first repair on | 3 | 2 | 1.74 |
| after the second (kept) | 6 | 2 | 1.72 |

The second row failed `TestVotesThatTheirFirstHopConfinesAreSpreadAgain`, on 2 of 24 seeds. In the traced one, the cells that had been served stopped asking, so no second repair came for a cell that was never polled.

## What a starved lab misread

With `vote-storm` on 24 real nodes and one core, the lab logged each poll. A killed node had 248 uncounted losses, yet its stream had been read to the end, and promptly, while p95 was 16 s.
So the guess above, a reader's backlog, did not hold there. What fits is that the lab *cast* late: the checker went by the schedule, and held nodes to votes that were signed too late for them to count.
A first fix of the reader alone left 4,896 uncounted. There are now three:

- The rule goes by the latest time at which a vote can have been signed, and gives a node its stated 8 s. Nothing changes for a cast that is up to 2 s late.
- The lab reads a dead node's stream to its end. It counts as unread only votes that a status had shown in the stream and that never came, so a stale figure adds nothing.
- Counters are read 1.5 s before a kill or a pause. A poll every 3 s could miss a count that takes 8 s of the 10.

Four runs since had no `vote_uncounted`. They were more starved, and had none by the old measure either, so they prove little.

A review found the first of the three loose. It went by the time of the cast's *answer*, so a voter that signed at once and answered late excused a loss that could have been counted.
The lab now records when it makes each call, and takes a vote as signed at most the stated 2 s later. With a punctual lab, and so in every simulation, the rule is again that of `92772d5`.

## The voter's own count

On starved machines up to 3% of the lost votes were in no counter of the node that lacked them. A trace of each lost vote's holders showed why. On seed 1, 509 votes had reached under ten of 200 nodes,
and the worst node had 555 uncounted. A node knew only the most that one polled peer *had*. Where every node lacks some votes, that is a lower bound, and it stayed one: 13 s more took 19,772 uncounted pairs to 13,785.

Only the voter knows the truth. So a census is now a grow-only counter for each voter: sheets merge by their maximum, the digest covers the merged counts, and a poll has the latest digests too, since nobody may ever poll a slow voter.
Dropped votes are not passed on, as they may be forged.

| option | why, or why not |
| --- | --- |
| read more sheets | Not built. A vote of one holder needs every node to poll that one. |
| a signed number in each vote | Not built. It cannot be faked, but changes the signed bytes, and shows nothing of a voter's last votes. |
| **merge the sheets** | No new message. Digests now come to agree, so fewer pages are read: 0.7 a node and second, against 1.5. |

We had refused hearsay above because one liar could raise every node's count. But it already could at any node that it opens a session with, and the counts decide nothing.

`vote-storm`, 200 nodes, `--per-machine 20 --slowdown 1.55 --set warmup=0s --set drain=25s`, without the checker's allowance for the voters' counts. A warm-up's losses would hide uncounted ones.

| uncounted pairs | seed 2 | seed 3 |
| --- | --- | --- |
| before | 17,073, at 83 nodes | 59,251, at 104 |
| **after** | **0** | **4**, at a node that was killed |

What is left: the counts are numbers, not names. If a voter dies before anybody has read its sheet, and no survivor had all of its votes that got out, the maximum is below their union.

## Receipts behind a sentry

A sentry sent a private peer's vote straight back, which is a receipt, even when it was cut off. It now keeps that vote until the peer asks, gets a receipt from a contact, and then sends it.
No message changed, so the sentry's upgrade is enough. Two sentries that are cut off together still vouch for each other.

A check on real nodes found two more false receipts. About 7 s after a cut the sentry had dropped its contacts and was still ready, so it took itself for the whole network.
And after a restart it fetched the votes from a private peer and served them straight back, since only handoffs were marked.
One rule now covers both: whatever came from a private peer goes back to its possible voter only after a contact has sent it, unless the sentry never had a contact.
The price is that a sentry whose contacts have really all died gives no receipt either. It cannot tell that from a cut.

The case of two sentries is not beyond a fix. Neither knows that the other is a sentry of the same validator, and telling them needs a new message.

## Uncounted after a short drain

Simulated runs with a short `drain` showed lost pairs that were in no counter. The checker owes every vote up to 2 s before the end, and a node counts a loss after 8 s.
We listed the lost pairs of such runs of `fast-chain` with restarts. Those that we read were under 3 s old at the end. One run with six of them lost none with a drain of 15 s in place of 1.5, so they were on their way.
An [owed](votes-restart.md#owed-votes-do-not-expire-with-the-window) vote can take 20 s: an overloaded `machine-faults` had 5,494 lost pairs after a drain of 12 s, and 280 after 24 s, all counted.
