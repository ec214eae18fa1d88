# Checks that changed after `dfdd41a6`

Testers (models) that wrote none of them read each changed test and checker. Three tests that were newer than that release have been deleted or reversed with their code. Most changes are renames, or are stricter.
This page has the rest.

## Looser, and still to be tightened

| check | what it now lets pass | what to do |
| --- | --- | --- |
| Readiness in the lab | Its times are exact now, but `check/readiness.go` still grants the 3 s that made up for polling. | Drop `StatusLag` there. Keep it where the lab's application acts on a poll. |
| The same | A node dates its own standstill, by `LastSuspend`, so it excuses a stall that no plan ordered. The API's `ready` no longer enters the record. | Excuse only the plan's pauses. |
| "Never quiet" in the [theft schedules](theft-schedules.md) | It leaves out searches, so one that never ends is invisible. It passes at the first quiet window. | Count searches too, some minutes after all readers have closed. |
| "Never delivered" there | Its deadline begins again at any reader's gap. | Keep one for each reader. |
| The same schedules | They go by lineage, so a thief's header for a true body passes. They retry a false gap in silence. | Compare headers, and fail on such a gap. |
| Votes with `-regroups` | A loss in a group that its reader drops later is never checked. Time in which the node is down counts as a pause. | Owe a vote if its group was read for 20 s after it. |
| The model of random trees | Its peers always supply a damaged version, so it never meets that gap. Two later finds were there. | Let some searches fail. |
| Schedules `9754u` and `2034` | Each is excused for the open bug that it meets by chance, and does not fail once that is cured. | Fix those bugs. |
| `TestNodesLearnTheirUplinksWhateverTheyAreTold` | One of its about 30 nodes that are told ten times their uplink may end with a wrong estimate. It had passed by its seed: of twelve, five failed on `8cbbbde8` and three after the work on speed, all by such nodes. A marked test has the strict check. | Trace why they get no train that bounds them. |
| `TestBackoff_CastsAreRefusedWhenMostRelaysAreFull` | It runs seven seeds in place of one, and three may lose votes if they count them. It had passed by its seed: of 60, 11 failed before a change to a start's wait and 10 after it. Without the backoff all seven fail. `TestBackoff_FullRelaysNeverLoseAVote` has the strict check. | [Fixed](bugs/full-uplinks-lose-accepted-votes.md#the-cut-came-too-late). |
| `TestWithNoParityAndNoRepairEveryNodeGetsEachStripeOnce` | Its assertions and seed are the same, but its nodes no longer withdraw a queued handoff, which its set-up kept them from rerouting. Of 60 seeds at 66 nodes, none failed before that change and one after it. A marked test forces the case. | [Fix the bug](bugs/withdrawn-redirect-is-dropped.md) that it met. |
| `TestAGuardWhoseBurstIsAFewStripesBreaksNoPromise` | It is unchanged, but passes at a burst of 60 by its seed: 31 of 96 fail on `9db42db7`, and 56 with [an earlier wait](cheap-meetings.md#a-new-network-keeps-the-later-wait) that was taken back. A marked test tries more seeds. | Trace why the first half second of a load matters. |
| `TestADownlinkThatRecoversIsFilledWithinTwoSeconds` | It is unchanged, but passes by its four seeds: of 24, the block took over 2.4 s on ten at `9db42db7`, and on seven with that earlier wait. It takes about 0.4 s with no fall. A marked test tries more seeds. | Find the new rate in fewer trains. |
| The open causes `unknown-address`, `udp-lost` and `members-gone` | Their seeds began to pass, though nothing had fixed them. The first two gained the same faults with more features, which still fail. For the third, about 90 such variants passed. It has a marked test of its own, which puts off the faults of `181002872` in small steps, and `501500131s` is no longer run. | Give each a test that does not rest on timing. |
| A node on TCP whose downlink only just carries the chain | A marked test of four rates became one case, at 4.8 Mbit/s, with a p99 of at most 10 s. It passes by that choice: 4.7 and 4.9 have 10.4 and 12.6 s, though the checker finds no broken promise at either. | Trace those two. |
| The sweeps with one node on TCP, which are new | Unless it is a wrong answer, a rule is excused in the whole run if the same schedule on UDP breaks it anywhere. That failure on UDP is only printed. | Compare by node and block. |
| A gap in the simulator, for a number of which the reader has had a version | It passes if the reader lacks any other version that was not to be had, even one that never left its producer. In `603000252` that gap is true. The chain's own tests forbid it where the node can know. | Excuse only a version that a peer has saved, or a block has named. |
| `TestRetry_AFirstTryOutlastsARestart` | It is marked again, and two tests of the reverted file are gone. | Keep a first try in a way that no backup carries. |
| The stream's base64; an entry of the answers; the index's memory | Base64 is compared only below 600 bytes, where votes have up to 1,024. An entry may take 120 bytes, from 87. Only packed blocks are measured. | Compare longer votes, and measure young blocks too. |
| Blocks below a checkpoint | No test fails if `noteLostParents` strands them before a search has ended. | Add one. |

## Changed with the rule

- After a brief pause the checker demands readiness in a minority only until the node's clock jumps ahead by 15 s or more, or it is alone for 8 s. The protocol excuses only the initial sync that follows the pause.
  `TestPeersInAMinorityAreAQuorumOnlyAfterABriefPause` has four more nodes that never get ready, and must still be caught.
- The checker [judges a heal](bugs/checker-blames-healed-nodes.md) of a real run at its next edge. That changes nothing in the simulator, and only lets a node be unready while it lacks an overdue block.
- With [cheaper meetings](cheap-meetings.md), a test's `alter` sees each message of a bundle. `skippingWorld` keeps the old blocks from the nodes with a checkpoint, which could fetch them by chance. Both keep the scenes as they were meant.
  `TestMeasuredSpeedsSlowTheInboundQueuesOfSomeMachines` times a packet on each link, since its p99 rested on one machine's luck, and so bounds the fastest, the median and the slowest. `TestANodeThatLagsCallsTheCrawlSlowlyAndSaysSo` checks the pace in place of the window, to within eight dials.
- Two tests of streams no longer take a peer for one that shares no connection. One now ends the shared connection itself, and still uses up the handshakes.
- `TestRetiredTooEarlyWithoutTrustedNodes` has a larger scene. The old one, which was marked, passes too. `TestNoGapGoesBeyondARetiredEnd` keeps the later blocks from its node, and asserts the same.
- `231k` was excused for a while, and must pass again since [a run of lost segments ends on an idle link](simulated-tcp.md#a-fault-of-the-model). That makes the lab milder, and is right: the mean loss and outages are the same, and no real burst waits seconds for its next packet.
  `TestAVoteOvertakesWhatWaitsInTheTable` has a new scene, in which the vote must overtake 150 datagrams, from 40.
- `TestSealOutlastsAnEarlierReturn` restores a trusted node where it wiped it. The old scene passes too.
- The clients' record excuses no node of the last release, and the delivery schedules no seed. The simulator's TCP has real connections and queues. All three are stricter.
- With `confirmations = 0`, the audit and the lab take one ready peer for a quorum, as the product does.
- Under a seal that names no end, a joiner must now lack the true blocks, say so, and get them once an end is named. The case "an end, then a bare seal" was dropped with that change. It hid a bug, and is back in `TestSealsWrongEndCanBeReplaced`.
- In the delivery schedules, a header without a body no longer makes a gap false, where the reader's node needs the body.
- A loss of votes without a count is shown as 1.
- The note `trusted_unreachable` ends once most listed nodes are back, so its test starts a third. Tests of peers older than `dfdd41a6` [went with that code](only-the-last-release.md).
- An origin's ninth link to a topic is taken while places are free.
- Two tests publish their 20 to 30 MB in parts, since a burst is now held back. Their assertions are the same.
- H6's test of a fork below a checkpoint has peers that answer its search.

## Dropped with a fix, and brought back

- `TestScaleDown_OtherPeersCountThoughLeaversFillTheMemory` lost its mark with a new scene. The old scene, a stored memory of only leavers, still hangs. It is marked again under another name, and has a row.
- The test of CometBFT's gossip lost its messages without a stamp, which a peer of `dfdd41a6` can still send.
- The seed `502000013vrlstxu` left the open causes, and was in no list that must pass.

## Changes before `dfdd41a6` that had no second reader

A model that wrote none of them has now read these.

| change | verdict |
| --- | --- |
| The packages in virtual time are raced on one processor (`54e6c884`). | Weaker, and it must stay. With Go 1.26.8, eight goroutines that select on a due timer in one bubble crash the detector in 5 of 5 runs with `-cpu 8`, and in none with `-cpu 1`. `TestHeavyBlocksArriveWholeWhileNodesFail` races the sender, the openers and the workers on four processors in real time. It casts no votes. |
| A late count of votes was marked as a known bug (`0eef2825`). | No test became weaker. The bug is [still open](bugs/owed-votes-counted-late.md), and has its row. |
| One waiter replaced the competing callers beside a wide block (`69f9899a`). | That was right for the marked test, which passed by chance. It also dropped the case with one key, which passes 30 of 30 runs, and is back. |
| The guard against timer loops counts from the ninth round (`297fca9e`). | Right. A loop has rounds without end, so each is still caught, only eight rounds later. Its test is unchanged. |
| `08eb1683`, `1232e961` and `2c43d056` | The triage found none of them weaker. They were not read again. |

## Slow tests

About 250 tests, and most seeds of the quick sweeps, [run only with `-long`](../docs/contributing/tests.md#slow-tests). CI runs each as before, and races the same ones.

## One acceptance script

`checkpoint-past-a-seal` ends in its set-up, which allows 0.2 s for another key's blocks. They now take 0.4 to 0.8 s. A copy that waits up to 10 s there has the same verdict: right now, and wrong on `dfdd41a6`.
