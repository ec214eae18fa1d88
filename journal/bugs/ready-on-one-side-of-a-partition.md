# A node became ready in an even split, a large minority, or a partition's first seconds

**Found by** the fixer of [the cut-off minority](cut-off-minority-makes-a-node-ready.md) (a model), by reading.

## How it showed

In 10 of 18 simulated runs, a node that restarted on a side with 5 of 10 nodes, 14 or 15 of 30, or 60 of 150 became ready.

## Causes and fixes

| cause | fix |
| --- | --- |
| A peer takes up to 13 s to try all its contacts, and a start waits 5 s. | A start without a majority sets a flag in its Digests to a jury of eight ready peers. They then count only the contacts that they have just heard, and ping the rest. |
| Each table is a sample, and three lucky ones were a quorum. | No ready peer counts if half of the jury are outnumbered. |
| A large minority fills its tables again. | Above depth 0, only contacts from before the loss count as left. |
| A tie was no loss. | It is, from three contacts on. |

## Test

`TestNoNodeBecomesReadyWithoutMostOfTheNetwork`. The checker and the simulator's operator now treat an even split like the loss of most.
Two cases of `TestTheOperatorForcesReadinessOnlyIfNoQuorumCanForm` had five of ten nodes as a quorum. They are replaced by one with five, which needs the operator, and one with six, which does not.
One story of `TestANodeWithAQuorumInReachGetsReady` was split likewise. Two tests of subnets restarted a node in the very second in which six of ten died, and now force the survivors first.

The first build seated a jury when a start's memory grew at its end. `TestLateFirstAnswersDoNotProlongAStart` caught that, and a majority now stands for the whole start.

## Cost

After half of six or more nodes die at once, a restart needs `force-ready` for up to an hour. A start with a majority sends nothing new. A juror pings each contact at most once in 1.5 s, and any peer can ask it to.

## Other options, and what is left

Waiting longer was not built, since a producer that returns after a day's churn would pay for it each time. Counting smaller ties would stop starts whenever one of two reachable nodes is down.

Peers of earlier releases ignore the flag. A partition that begins in a start's last 3 s goes unseen. Within a few percent of half, the samples of a large network can err either way.
And the small side can still confirm blocks that a start on the large side cannot know of.

## Four faults of this fix

An independent tester (a model) found them, with scripts for real processes. Each test failed before.

| fault | cause | fix | test |
| --- | --- | --- | --- |
| Homes made a node ready in an even split. | A juror behind NAT counted itself among the reachable nodes. | It does not. | `TestNodesBehindNATDoNotDecideAnEvenSplit` |
| A validator got ready in a partition's first seconds. | We had guessed that a sentry's errand tries its contacts. | Sentries get the flag too, which can add a second to a validator's start. | `TestAValidatorThatRestartsAsItsSentryIsCutOffIsNotReady` |
| A new node got ready though its jury said no. | It first wrote the minority to its disk, and its next start took them for a majority. | It hears the jury first. | `TestANewNodeDoesNotRememberAMinorityThatItsSampleHasFoundOut` |
| It still did after a restart. | Its `peers` file had the minority too. | That waits for a majority, or for the end of the start. | `TestANewNodeInAMinorityDoesNotGetReadyByARestart` |
| A network of one, whose name has an IPv4 address that does not lead back to it, was never ready. | [IPv4 decided](two-quorums-of-one-bootstrap-list.md) at each start. | Only the first needs the operator. | `TestANetworkOfOneRestartsThoughItsNameHasADeadIPv4Address` |

The script with homes still failed once in four runs. One home had not found its NAT, and probably counted as a sixth reachable node.
The validator's test also showed that its sentries counted as its majority, which overruled their own word. They no longer do.
A jury of one subnet and a joiner with long round trips were suspected too. Neither failed, on real processes or in the new tests. A jury now only vetoes all the same, which is simpler.

## Two parts were withdrawn

The rules for [a tie](half-die-and-no-restart-is-ready.md) and for [homes](home-unready-among-seven-of-ten.md) kept restarts unready in plain use.

## Near a half

"Within a few percent" had not been measured. A model cut 40 to 50 of 101 simulated nodes off, or killed them, and restarted a node among the cut-off ones or the survivors. There were [eight random sides](../alternatives/starts-near-a-half.patch) of each size.

| jury | ready in a minority of 40, 44, 47, 50 | never ready after so many had died |
| --- | --- | --- |
| 8, as before | 0, 0, 6, 4 | 0, 0, 0, 4 |
| 24 | 0, 0, 7, 4 | 0, 0, 0, 4 |
| 64 | 0, 0, 1, 4 | none |
| **8, and 64 once a peer is outnumbered** | 0, 0, 1, 4 | none |

The last costs a sound network nothing. An earlier series had 18 runs of each kind, with 44 to 50 neighbouring nodes. There 64 seats cut the wrong starts from 9 to 3 and the hangs from 4 to none.
Letting a quarter of the eight overrule the rest failed: 8 wrong starts and 5 hangs. That 24 seats gain nothing is not explained, and larger networks were not tried.

What is left is the jurors' own samples, which cannot tell 50 from 51. Only a count of all nodes could, and nobody has a list of them.

## The node's own majority is a sample too

A second model tried larger networks. At 500 simulated nodes the 64 seats gained nothing: with 45% or 48% cut off, 6 of 20 restarts became ready on the small side, and they were the same nodes as with eight seats. With 30% or 40% none did.
The 64 seats cost no time either: starts on the large side took 5 s, as before.

Those nodes never drew a sample. They had most of the 64 peers that they remember, which chance gives to about one node in four at 45%. Now a majority of under two thirds needs the sample's word too, if the memory is full and eight peers are ready.

| simulated, one run each | before | after |
| --- | --- | --- |
| Ready on the small side, of 20 restarts in turn among 300 nodes: 45%, 48%, 49% cut off | 6, 15, not run | 0, 0, 0 |
| Not ready by the run's end, 16 to 54 s later: 45%, 48%, 49% dead | 0, 3, not run | 0, 4, 1 |
| The median start with 45% dead | 5 s | 6 s |
| The table above, of 101 nodes: wrong starts | 0, 0, 1, 4 | 0, 0, 0, 1 |
| Its starts that never ended | none | none |
| 500 nodes, 20 restarts at once on each side, 45% and 48% cut off: ready on the small side | 6, 6 | 0, 0 |
| The same: on the large side, not ready before the partition ended | 1, 5 | 0, 17 |

The last row is the price. There the restarts took another 4% from the large side for a moment, which probably left it under half. A wrong start can sign a number twice, and a late one only waits, so we took it.
Peers that lie can now also delay a start that hears under two thirds of its memory. A start that hears more is unchanged.
The [patch](../alternatives/starts-near-a-half-in-turn.patch) has the runs of 300 nodes. `TestNoNodeBecomesReadyByTheLuckOfItsMemory` failed before, for one of its 16 nodes.

A side that is not random can still pass for the network. With the first 55 of 120 nodes, all 16 restarts became ready, before and after. With the first 48, or the last 55, none did. Only 27 of the 54 peers there called themselves a minority, probably since the earliest nodes fill more than their share of the tables. Each peer that restarts forgets its loss, so that fell to 20.
That was this test's first form, and became `TestNoNodeBecomesReadyInAMinorityOfTheEarliestNodes`.

## The earliest nodes

A third model printed each sample. The first restart already erred, with 25 of 52 peers against it, before any had forgotten a loss. So leaving out peers that have just started could not have been the fix, and was not built. There were two causes.

- **Former contacts.** A contact whose session has ended is kept for two minutes. If the node met it again while it refilled its table, it counted as left after the loss. Its like on the other side was never missed. The earliest nodes have been each other's contacts, so some counted the whole side. Now a contact counts if it had a session at the time of the loss.
- **A memory that is not full.** One node remembered 57 of the 120, and had 34 of them. Only a full memory needed the sample's word. Now so does one that lacks eight of the node's reachable peers. This showed only once a change in the overlay had moved the run.

Simulated, one run each, with [12 restarts in turn on each side](../alternatives/former-contacts/starts-on-both-sides.patch). A *young* network is cut 2 s after its warm-up, and a *settled* one over two minutes later.

| cut off | ready on the small side: before, after | still waiting on the large side |
| --- | --- | --- |
| young, the first 55 of 120 | 12, 0 | 0, 0 |
| young, the first 58 | 12, 0 | 0, 0 |
| young, the last 55, or a random 55 | 0, 0 | 0, 0 |
| young, a random 58 | 12, **12** | 0, **1** |
| young, a random 144 of 300 | 0, 0 | 2, **7** |
| settled, the first 55 of 120 | 1, 0 | 0, 0 |
| settled, a random 144 of 300 | 0, 0 | 7, 7 |

Other starts on the large side took 6 or 7 s, and before up to 14. The "before" of 55 young nodes is from before the overlay's change, and the "after" of the young 144 has the first fix alone.
The first fix by itself left one wrong start of 12 in each of the first two rows, which the second removed.

We first took the rise from 2 to 7 for the fix's price, and nearly withdrew it. But the same seven nodes wait in a settled network, with the fix or without. Former contacts had made every side of a young network look larger.
The earlier tables of this page are all of young networks, so they probably show too few waits.

| also tried, on the young 144 of 300 | still waiting |
| --- | --- |
| A contact that comes back counts as newly met | 7. Before the overlay's change it had no wrong start with a random 58 of 120, but it also discounts contacts that restart after the loss. |
| Contacts that left in good standing after the loss do not count | 7 |
| Every ready peer has a seat | 7 |
| Peers that are not remembered get the seats first | 6 |

What is left is the error of the samples at 48%, either way. A peer answers only yes or no. Its two counts would tell more, and need a new field on the wire.

## The first 50 of 101

`TestNoNodeBecomesReadyAmongTheFirst50Of101` passed until nodes began to [dial a bootstrap node that falls silent](large-site-tries-no-tcp.md). A model ran it before and after that change.

| ready in the partition | before | after |
| --- | --- | --- |
| The test's seed, with each of ten nodes as the one that restarts | 0 | 5 |
| Seeds 100 to 111, with the test's node | 100, 104, 106 | 100, 104, 106 |

The first row's runs share their first 25 s, and so their peers' samples. By the second, the change does not make the bug more likely. The failing run was not traced. The test is now marked as a known bug.

## A census

A fourth model traced that run's kind. At 101 nodes there are four neighbourhoods. A table has all of its own half and a few of the other, so a peer's yes or no is a verdict on its half.
In one run 22 of 49 sampled peers on a side of 50 called themselves a minority, and in another 26 of 47 on the side of 51. Dialing a silent bootstrap node had only drawn other tables.

But each peer knows its own neighbourhood exactly. So it now tells a start in doubt how many of that are lost and left, and the start adds those up. In the traced runs the sums were exactly 50 and 51.
The census only vetoes, and only if it covers the whole network, with most of the sampled peers in each neighbourhood. A first form counted whatever neighbourhoods it had, and three liars in each could have stopped any start.

| simulated | before | after |
| --- | --- | --- |
| `TestNoNodeBecomesReadyAmongTheFirst50Of101` | fails | passes |
| `TestNoNodeBecomesReadyAmongJustUnderHalfOfALargeNetwork`, 58 of 120 | fails | passes |
| Four restarts on the small side: 50 of 101 on three seeds, 59 of 120, 98 of 200, 147 of 300 | not run | 1 of 24 ready |

The first form had the same one wrong start in 72, on 18 runs. That node had 31 of the 42 nodes that it remembered, so it drew no sample. Making it draw one whenever eight peers are in a minority did not stop it, and was left out. We suppose that it had no chosen peer in some neighbourhood.
`TestMinority_TwoThirdsOfASmallMemoryAreNoQuorum` makes such a side on purpose, and is a known bug. So is a network with more neighbourhoods than a start has peers in.
On the large side, 2 of 4 restarts at 200 nodes, all 4 at 300, and all 4 on one seed of 101 waited for the heal. In the last, which was traced, the peers' yes and no held them, as before, and the census did not. Letting it overrule those was not tried.

**Cost:** three more bytes in a Heads, only after a loss. `dfdd41a6` skips them and sends none, so the census needs most nodes upgraded.
