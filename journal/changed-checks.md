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
| `TestBackoff_CastsAreRefusedWhenMostRelaysAreFull` | It runs seven seeds in place of one, and three may lose votes if they count them. It had passed by its seed: of 60, 11 failed before a change to a start's wait and 10 after it. Without the backoff all seven fail. A marked test has the strict check. | [Trace those runs](bugs/full-uplinks-lose-accepted-votes.md#what-is-left). |
| `TestWithNoParityAndNoRepairEveryNodeGetsEachStripeOnce` | Its assertions and seed are the same, but its nodes no longer withdraw a queued handoff, which its set-up kept them from rerouting. Of 60 seeds at 66 nodes, none failed before that change and one after it. A marked test forces the case. | [Fix the bug](bugs/withdrawn-redirect-is-dropped.md) that it met. |
| `TestAGuardWhoseBurstIsAFewStripesBreaksNoPromise` | It is unchanged, but passes at a burst of 60 by its seed: 31 of 96 fail on `9db42db7`, and 56 with [an earlier wait](cheap-meetings.md#a-new-network-keeps-the-later-wait) that was taken back. A marked test tries more seeds. | Trace why the first half second of a load matters. |
| `TestADownlinkThatRecoversIsFilledWithinTwoSeconds` | It is unchanged, but passes by its four seeds: of 24, the block took over 2.4 s on ten at `9db42db7`, and on seven with that earlier wait. It takes about 0.4 s with no fall. A marked test tries more seeds. | Find the new rate in fewer trains. |
| The open causes `unknown-address`, `udp-lost` and `members-gone` | Their seeds began to pass, though nothing had fixed them. The first two gained the same faults with more features, which still fail. For the third, about 90 such variants passed. It has a marked test of its own, which puts off the faults of `181002872` in small steps, and `501500131s` is no longer run. | Give each a test that does not rest on timing. |
| The delivery schedules 156 and 200 | Each is skipped from one exact failure on, a false gap in 200, and nothing fails once that is cured. | Fix those bugs. |
| `TestLostParent_ThatWasReplacedIsAGap` | Two cases that forbade a needless gap now demand it. A marked test forbids it for one of them, so both cannot pass. | [Tell the two histories apart.](bugs/pending-replacement-hides-a-gap.md) |
| `TestRetry_AFirstTryOutlastsARestart` | It is marked again, and two tests of the reverted file are gone. | Keep a first try in a way that no backup carries. |
| The stream's base64; an entry of the answers; the index's memory | Base64 is compared only below 600 bytes, where votes have up to 1,024. An entry may take 120 bytes, from 87. Only packed blocks are measured. | Compare longer votes, and measure young blocks too. |
| Blocks below a checkpoint | No test fails if `noteLostParents` strands them before a search has ended. | Add one. |

## Changed with the rule

- Not yet read by a second model: after a brief pause the checker demands readiness in a minority only until the node's clock jumps ahead by 15 s or more, or it is alone for 8 s. The protocol excuses only the initial sync that follows the pause.
  A gap is not held against a version that the application has had, if it lacks another of that number. That one is judged as before: in `603000252` no disk had it.
  `TestPeersInAMinorityAreAQuorumOnlyAfterABriefPause` has four more nodes that never get ready, and must still be caught. The checker also [judges a heal](bugs/checker-blames-healed-nodes.md) of a real run at its next edge.
- With [cheaper meetings](cheap-meetings.md), and not yet read by a second model: a test's `alter` sees each message of a bundle. `skippingWorld` keeps the old blocks from the nodes with a checkpoint, which could fetch them by chance.
  `TestMeasuredSpeedsSlowTheInboundQueuesOfSomeMachines` times a packet on each link, since its p99 rested on one machine's luck. `TestANodeThatLagsCallsTheCrawlSlowlyAndSaysSo` checks the pace in place of the window.
- With `confirmations = 0`, the audit and the lab take one ready peer for a quorum, as the product does.
- Under a seal that names no end, a joiner must now lack the true blocks, say so, and get them once an end is named. The case "an end, then a bare seal" was dropped with that change. It hid a bug, and is back in `TestSealsWrongEndCanBeReplaced`.
- In the delivery schedules, a header without a body no longer makes a gap false, where the reader's node needs the body.
- A loss of votes without a count is shown as 1.
- The note `trusted_unreachable` ends once most listed nodes are back, so its test starts a third. Tests of peers older than `dfdd41a6` [went with that code](only-the-last-release.md).
- An origin's ninth link to a topic is taken while places are free.
- Two tests publish their 20 to 30 MB in parts, since a burst is now held back. Their assertions are the same.
- H6's test of a fork below a checkpoint has peers that answer its search.

## One acceptance script

`checkpoint-past-a-seal` ends in its set-up, which allows 0.2 s for another key's blocks. They now take 0.4 to 0.8 s. A copy that waits up to 10 s there has the same verdict: right now, and wrong on `dfdd41a6`.
