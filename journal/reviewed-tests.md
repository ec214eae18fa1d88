# A second reading of changed tests

The reviewer is a model that wrote none of these changes. It read every line that has left a test, a fixture, the lab's checker, the audit or the clients' record from `f7e2ce67` to `a653a851`,
also in tests that were added and then changed. It then judged 23 older loosenings again, most of which [an earlier page](changed-tests.md) had left as they were.
*Run* marks what it also ran. The other verdicts come from reading.

## Schedule 1010830

The old checker was wrong, and the product was right. Number 4 has two versions, since its producer lost its disk. The second rots on the producer at 35.4 s, and its two other holders return at 53.6 s on older disks.
So no copy is left, and the pending block 5 names that version. The producer fetches the first version at 54.3 s, and calls number 4 lost from 55.4 s. To confirm block 5 would have hidden the loss.

The new branch of `false_loss` stays. But it had no test, and it was too wide: a producer could ask for one replacement after another, since the lost version stays lost.
Now a held replacement ends the excuse. `TestBesideAHeldVersionOnlyAnUnreplacedPredecessorCanBeLost` has one story that passes and six that do not. *Run:* without any one of the branch's five conditions, a story fails. CI's 1,800 small schedules pass with it.

## Since `f7e2ce67`

### Too loose, and tightened

| change | verdict |
| --- | --- |
| `TestANodeIsBehindInTimeWhenItsContactsMissedTheSameBlocks` did not change, but its slow disk now counts as hung. | That made the node unready by itself. A slow judge now holds the block back, and the reason must be "behind". *Run:* it fails without `longMissed`. The old test passes without the rule for hung disks, so no bug was hidden. |
| The audit accepts `ambiguous` without `earlier` for any retry by ID. | The rule needs evidence of an earlier try. Now the node must have lost its store, or another must have been asked to sign for the key. Two stories hold that. *Run:* six of its small networks pass, with 1,008 such refusals of every kind. |
| The new `TestAGrowingRunOfRejectedBlocksHoldsUpNeitherARunningNodeNorAStart` went from 5 s and 10 of the judge's delays to 15 s and 20. | *Run:* the first limit never held, and is no promise. The second was far too wide for a start of 6.4 s. It is now 8 s and 10 delays, or 20 for a node that remembers no rejection. |
| 35044a, 72000645f and 72000930f left the open schedules, and were in no test. | They pass by timing. They are in `TestSchedulesThatPassOnlyByTimingAreAllInTime`. |

### They follow a new rule

| change | verdict |
| --- | --- |
| Four tests of lost predecessors demand `lost_block`, apply the remedy, and go on as before. | Stricter. They had pinned a confirmation above a loss. |
| Tests of shares, rates and the audit's greedy producer demand that a removed key's blocks stay. Two tests of eviction are gone. | Right: no saved block is deleted inside the window. They demand the room after the expiry. |
| One of many keys fills a third of a store, not half. | That is the rule, and it is bounded on both sides as before. |
| Tests of compaction use expiry in place of eviction, and a segment shrinks in place of vanishing. | The same assertions. A segment is now compacted under its own name. |
| `evicted_test.go` builds an earlier release's folder by hand. | Right. It leaves out a folder whose evicted blocks still lie in a shared segment. |
| `TestRetentionThroughRandomFaults` has no excuse for eviction. | Stricter. |
| Two tests of a removed key's accomplices lower the rate to an eighth, and allow 8 and 18 blocks, for 10 and 13. | The ceiling now grows at the key's rate, so at the old rate nothing would exceed it. The limits are that rate's. Only the case of the deadline still shows that a restart renews nothing. |
| Three tests of receipts through one bootstrap node | Stricter: silence and invented receipts confirm nothing. The one exception has its own scene. |
| Two nodes of seven must make 13 replacements, not 15. | A stated cost. Every confirmed one must still reach every stream, now with three and four sides too. |
| Positions without a lineage got `skip` or `unknown`. The row "with another number" is gone. | Right: both are refused now, and new tests demand that. |
| The first release's cursors get marked repeats. `TestAnOldCursorWaitsForTheBlocksOfItsTrail` is gone, and `TestABlockComesToAPositionThatAReadyNodeDoesNotReach` has a lineage of today. | Right: an old position repeats where it would otherwise miss. The repeats are exact, and no released text changed. The order is not compared on the last two streams. |
| `publish --stream` is tested with `--exec cat`, and three tests set `SignHints`. | The same assertions. A pipe is refused, and hints need the setting. |
| `TestWindowsGrowWithinBudgetsThatAreGivenBack` is gone. | So are the budgets. The meter's tests bound the memory. |
| `TestWhatIsTooLargeToBroadcastComesByCatchUp` keeps its proposers from splitting. | Otherwise it would test no catch-up. Shares have their own test. |
| `TestAProducerHoldsItsAbandonedDraftsToItsRate` keeps its drafts open. | The same count. Otherwise the tighter rule on waste would hide the rate. |
| The checker and the simulated operator take no outnumbered peers for a quorum. Two tests follow that. | That is the rule's accepted cost. It excuses only waiting, not in an even split, and not after a brief pause. It had no story, and now has three. |

### As strict, or stricter

| change | verdict |
| --- | --- |
| `TestAJoinerFindsAnAcceptedBlockBetweenRejectedOnes`, `TestAConfirmedBlockThatReusesAnExpiredNumberReachesEveryReader`, `TestAnOldPositionGetsTheBlocksBesideALostBranch` | Stricter: each had pinned a miss. |
| Three marks of fixed bugs are gone, and state sync has a dead first server. | Stricter. |
| `keepOnly` gives expired blocks their age, a test of retries moves the store's clock too, and a stand-in subscriber says that it gives receipts. | The fixtures were wrong. The assertions are the same. |
| The real lab no longer adds `missed` to its unread votes, and `load.watch` reads the node's clock. | Stricter. |
| The new `TestFoldsChangeNoAnswer` went from 400 seeds to 40. | For time alone. *Run:* all 400 pass, in 71 s. |
| Tests of votes that follow the 20 s of retention, of `Yield`, of the storm and of the pace; `vote_uncounted`, `undelivered`, the read-back and the clients' record | Read again. [The earlier verdicts](changed-tests.md#since-f7e2ce67) stand. |
| The checker counts a peer of the peers file that moved after it answered (151300320a). | Right: it was a member when it answered, and as many answers are needed as before. A little looser if two nodes answer from one address in turn. It has no story. |
| `TestAStandbyNumbersABlockAboveRejectedOnes` adds a replacement and retries, and `TestAJudgeThatHangsTakesBoundedMemory` takes a lock. | Stricter, and the same limits. |
| Ports, renamed calls, changed types and messages of failure | No limit changed. |

## Older loosenings

*Restored* means that the old demand is a test again, beside the present one. Each such test fails, and is marked as expected to. All were run.

| | change | verdict |
| --- | --- | --- |
| 1 | Five schedules that had passed became open. | Honest marks. 1882 and 99100468 must pass again, 2034 and 142001459f must fail in one kind, and 72000645f is in the next row's test. |
| 2 | Schedules left the list because timing shifted. | **Restored** as `TestSchedulesThatPassOnlyByTimingAreAllInTime`. Of 11 that were in no test, four are late: 5001109f, 62000810a, 99300450f and 99300846f. They were not traced anew. 1216 and 82003208f pass in other tests. |
| 3 | The only relay of members behind NAT may refuse 15% of 70 votes a second. | Loosened to pass: they fit its uplink. **Restored.** It refuses 36 of 420. |
| 4 | The mark in `TestMembersThatRelayNothingDoNotStarveThoseThatWork` was on one seed. | **Mended.** Some of the six must fail, and only by late or pending blocks. Seeds 2 and 5 did. |
| 5 | Nothing demands that a recovered downlink is filled within 2 s. | **Restored** on whole nodes, as `TestADownlinkThatRecoversIsFilledWithinTwoSeconds`. After a fall to 2.5 Mbit/s a block of 4 MB takes 2.0 to 2.7 s longer than with no fall, and 1.8 to 7.8 s longer under 20% loss. |
| 6 | A crowd may draw 4,000 bytes an identity. | Loosened to pass. **Restored.** It draws 6.9 MB with 4.8. |
| 7 | The votes' low priority can be renewed. | Right: blocks go first for as long as they are slow. The test demands the term's end, and every vote. |
| 8 | The advice after a calm block is 105%. | As exact as before. The figure is no promise. |
| 9 | The scenario `rounds` flags its votes as urgent. | An easier workload, but for a target of speed and no promise. |
| 10 | `go test ./...` runs fewer seeds. | CI runs them all. |
| 11 | Four expected failures became tests of limits. | Large votes: right, since 51 Mbit/s cannot fit 50. Votes that die with their voter's record, and a restore from before the first peer: **restored**. Reused numbers: `TestALostDiskInAPartitionSignsNoNumberAgain` has the mark again. |
| 12 | `ready_early` excuses lost blocks that are published again. | Right. Every body must be gone before any message has named the block to the node, so it had nothing to wait for. |
| 13 | `vote_uncounted` leaves out the last 8 s. | Right: such a vote may still come, so no node can count it yet. |
| 14 | A conflict and a sibling may come inside an accepted gap. | Right: otherwise the reader would lose a saved block. The checker now demands them. |
| 15 | `TestDeliveryThroughRandomFaults` allows more marked repeats and a longer wait, and its operator drops a lost checkpoint. | Right: none excuses a miss. The repeat needs a node that lacked later blocks, the wait an expired number, and the remedy a checkpoint that every node has lost. |
| 16 | Tiny frames may take 5 MiB beyond the bound, not 4. | Right: that is the sender's and the test's own memory, at twice the load. The node's bound is the same. |
| 17 | The clients' record skips a stream's first 132 ms of votes. | Right: those are counted as from before the start. It runs in real time, so its failure with twins can have no mark. |
| 18 | A withheld body may delay a gap by 12 minutes. | Right: the short wait gave a false gap, and a right answer comes before a fast one. |
| 19 | A test of a minority's block opens all sessions at the heal. | Right: its world has no overlay to dial them. That scene is still not timed with the real overlay. |
| 20 | The overlay tests' router became kinder. | Loosened to pass. **Restored** over 40 networks, which all pass with the kinder router. No real router was tried. |
| 21 | Doubt about "most peers" favours the node. | Looser than the promise, and left so. The record cannot tell who would have answered, so a stricter rule would blame sound nodes. The chain's tests hold a bare majority to 10 s. |
| 22 | A bare ref binds only if its sender could be asked. | Right: a ref shows neither key nor number. |
| 23 | Three tests of validators as replicas became one. | **Restored.** `TestValidatorsCountAsReplicas` has all three scenes. |

## Since `a653a851`

Another model read these, and wrote none of them. It went commit by commit up to `d7fc1695`, so it also saw tests that were added and then changed or deleted.
*Run* here means that it ran the old form of a test on the new code.

### Loosened, and restored

| change | verdict |
| --- | --- |
| `TestJammedSharedLinksLoseNoVotes` gave way to a test with faster links. | *Run:* nine nodes lose 1 to 2% of the votes. They were thought to be still fetching, but a drain of 30 s changes nothing. It is back as `TestLinksThatJamJustAfterTheirNodesHaveJoinedLoseNoVotes`, on three seeds, and is **expected to fail**. |
| A removed key's accomplices were most of the old nodes, and became newcomers. | The jury is a new rule, but what it lets through had no test. *Run:* the forged block is taken in all three cases. It is back as `TestMostOfTheOldPeersCannotExtendARemovedKeyThoughTheyRemoveItToo`, and is **expected to fail**. The random test of members keeps its newcomers. |
| One slow sentry must bring 50% of the blocks that fit. Its author had first asked for 70%. | 70% again. It passes, with 58 to 62 of 78. |
| Peers that refuse pulls may slow catch-up by 10%. Its author had first allowed 5%. | 5% again. It passes, with 4.7% in virtual time. |

### They follow a new rule

| change | verdict |
| --- | --- |
| The checker and the simulated operator take an even split of six or more for the loss of most. One story and two of the operator's cases follow. | They match the node's rule, and excuse only waiting. A new story still demands readiness through ready peers alone. But the promise is weaker: after half the nodes die at once, a restart needs `force-ready`. The case "two stayed ready, and need a third" has no successor. |
| The simulated operator counts no ready peer if as many are outnumbered. | It follows the start's jury, and has no case of its own. |
| Two scenes of subnets force their survivors ready first. | Right: they had relied on a minority's first seconds. The starting node is judged as before. |
| A network of one restarts in 3 to 3.5 s, not in under 1 s. | A stated cost of waiting for callers, and bounded on both sides. |
| Two tests of owed votes make their node lag, and an unready node with CPU to spare must get no old vote. | Right: no release had promised those votes, and they broke the promise on a vote's age. *Run:* without lag, a node that joins after 15 s misses 721 of 2,000. But the votes from before its start are still owed, so `TestASlowStartWithCPUToSpareLosesNoVoteFromJustBeforeIt` keeps that half. |
| `TestAnArchiveThatOneStreamReadsIsNotRepeatedToTheOthers` opens a stream first. | Right: a live block that nobody asked for may be a confirmed sibling. *Run:* without the stream, it comes as a `possible` conflict and repeat. That is among the known issues. |
| `TestAnEntryFitsInWhatARetainedBlockMayCost` saves its blocks before it measures. | Right, with the same limit: an entry now shares the store's header. It does not measure entries whose block is not held, and its 413 bytes for a replica are a constant. |
| Tests of the store's shares give a key its peers' backing. The random one calls a block late by its age alone, and prunes before each crash. | They follow the new division, and two marks became exact counts. They no longer catch a lie about age, or cover a crash before the lists are durable. What an accomplice gains is a known issue. |
| `TestARetiredKeysLastBlocksNeedNoBacking` became a test of histories that fit. | *Run:* with no peer's word, the key now gets none of those seven blocks. The new test demands a whole history, from three starting points. |
| An old sibling of a retired key comes in the 30 minutes after its hour. | A stated cost. A fresh one is refused, and so is any after that. |
| A deleted key stays a former one, and `TestAForgottenKeysReaderGetsItsBlocks` removes its key in that way. | Right: no node forgets a key any more. A joiner that never listed it has its own mark. |
| A relay that seemed alone needed one other relay among 50 members, then five, and now 15. The test of replays shows it some. | A cost of the bound on the mean. Both sides are asserted, but not where between them the relay goes on. *Run:* without other relays, the replays stop at a quarter of the bound and test nothing. |
| A late block has had 2.4 s, not 3 s, when a younger one comes. | Right. *Run:* at 3 s the younger one waits, and still comes at an age of 9.4 s. |
| The tests' nodes may return `ErrUnacknowledged` from `Close`. | It follows the new wait for readers. Programs must make the same change. |
| The test of a failed transaction around a restart has no second node. | Narrower, since CometBFT's own mempools can repeat such a transaction. The manual says so. |

### Seeds and marks

| change | verdict |
| --- | --- |
| 59100688, 59101367 and 59300037f became open. | Honest marks: they are traced to a listed bug. |
| 77102800 left the open seeds and came back, and the test of its fix has a mark. | Right: the fix allowed a false confirmation, and was undone. |
| 1882, 142001459f, 62000810a and 99300846f must pass, as must four seeds of large streamed blocks. | Stricter. |
| 2034 moved among the schedules that pass only by timing. | It may still only be late. *Run:* it passes. |
| 77300033f had to pass, and moved there too. 151500047s became open. | Honest marks, and both are traced. But the first is a step back: it now has a block after 12.8 s, and no longer guards the fix for dead holders that were asked in turn. |
| Of two tests of a lost disk, one is left. Of two of a changed hash, one is left. | Each keeps the stricter demand. |
| Tests of a recovered downlink and of validators as replicas were split. | Stricter: the scenes that were fixed must pass, and the others keep their marks. |
| Simulated dial-backs come from another port. | Closer to a real network. Only routers that filter by address let them in. |
| The delivery model, a removal behind a partition, a half-sent run, the rate of handshakes and the text of a cursor | Stricter, or as strict. The old text is still pinned. |
| The quiet voter's test runs for a minute, and spares its first 20 s. | Another scene. *Run:* the old one passes too. |

## Since `b20ecf02`

A third model read these, and wrote none of them. It compared that commit with the newest, so it did not see tests that were added and then changed in between.

### Loosened, and restored

| change | verdict |
| --- | --- |
| Earlier, the operator of `TestRetentionThroughRandomFaults` began to force a node ready while most were away. | Wider than the rule, which needs most to go at once. *Run:* seeds 1 to 200 pass without it, 21 and 57 among them. **It is gone.** A seed in which six nodes go at once and the seventh restarts could still need it. |
| In `TestAPeerBringsNoCommittedTransactionBackAfterARestart` the peer marks its transaction as a post. | *Run:* without the mark, one that had succeeded is committed again. CometBFT's own cache does not outlast a restart either, but the connector used to stop this. It is back as `TestAPeerBringsNoTransactionFromItsRPCBackAfterARestart`, and is **expected to fail**. |
| 17790fb had to pass, and moved among the schedules that pass only by timing. | That also excused late blocks, for which the seed was kept. `TestTheBlocksOfSchedule17790AreStillInTime` again demands all but timely readiness. *Run:* it passes. |

### They follow a new rule

| change | verdict |
| --- | --- |
| The even splits of `TestNoNodeBecomesReadyWithoutMostOfTheNetwork` became minorities, as did that of the test with NAT. The test of a dual-stack name has a mark. | Honest steps back: two fixes were undone, and 5 of 10 is an expected failure. The old side with NAT had 13 of 18 nodes, and may now be ready. |
| In `TestAPeerThatLagsBringsNoFailedTransactionBack` the peer marks its transaction too. | Right: an unmarked one is a user's resend, and a new test demands that it is committed. |
| The random test of the store's division has no upper bound for a closed key's earlier blocks, unless it outgrew its share. | It follows the rule, whose cost is a known issue. It now demands those blocks, and still keeps an eighth free. |
| `TestASiblingThatExpiresUnreadIsAGap` ends the search first. | Right: a gap needs the peers' answers. It now demands the exact events. |
| A lineage has 25 characters, and the row "another hash" uses a released one. | As exact. A new test demands that today's is refused. |
| `false_loss` follows a held block's ancestors down through lost ones, for schedule 2111. | Right: each on the way must be out of reach, and one replacement still ends the excuse. `TestAnAncestorIsLostOnlyThroughLostBlocks` now has the longer line. |
| 151101475f became open. 77102800 and its test were mended, and are open again. | Honest marks. The first was in no test, and the second's fix was undone. |

### As strict, or stricter

| change | verdict |
| --- | --- |
| `TestCrashes` runs up to five rounds, until one has confirmed enough blocks. | Each round is held to every promise, and a failure ends the test. Only the floor on confirmations is looser: one round of five must reach it. It is no promise. |
| `liveMiB` reads what the collector found in use. | The same limits. It leaves out only what was allocated after the collection. |
| The tests of streams wait for both ends of a session. The test of late causes pauses the event loop itself. | The set-ups raced. The assertions are the same. |
| `TestAJudgeSeesUnsealedBlocksOnlyIfItAsks` advertises its nodes, and writes until each has had a hint. | As strict on judges. It no longer shows that the first 300 KB reach every node as hints, which are never repaired. |
| The checker and the simulated operator have no excuse for an even split. | Stricter. |
| The marked tests of a long bar and of a narrow majority have other scenes. | Right: the first runs for longer, and the second has gained a control. |
| Marks of fixed bugs are gone, and 3094f, 63000189, 25000314fs and 77300033f must pass. | Stricter. The jammed links have the same seeds and load, and the clocks are set back by more steps. |
| A network of one is not forced, a restored first node has a second case, and the tests' links refuse a message that is too large. | Stricter. |
| `TestStreamsAreFavouredJustWhileANodeSyncs` runs its second node in the same process. | The same assertions. |
| Shared helpers, new arguments and new fields of `Backing` | The scenes and limits are the same. |

## Since `079d1b1d`

A fourth model read these, and `e3899f75` and `27ef68f6`, and wrote none of them.

### Loosened, and tightened

| change | verdict |
| --- | --- |
| `TestEveryNodeGetsBlocksWithKnownTransactionsWhateverItsPool` and `TestHintsPassAGuardAndOutliveNoAbandonedDraft` publish until a head start is used. | The old ones were wrong, since a head start is a race. But two minutes allow hundreds of blocks, so one that hardly ever works would pass. They now stop at ten times the old number: 70 and 10. Every block is checked as before. |
| `TestAValidatorWithAWrongClockSignsTheCommits` waits for any 20 signed commits in a row. | Needed with a `timeout_commit` of 150 ms, but it passes a validator that often drops out. `TestAValidatorWithAWrongClockMissesNoCommitThatWaitsForIt` now waits for every precommit, and allows no absence. *Run:* it fails if the votes of one height in 15 are not passed on. |
| `TestATrueAgeIsKeptThoughOnlyOnePeerHasTheBlock` added the downtime to the age. | It is back as it was, since that fix was undone. |

### They follow a new rule

| change | verdict |
| --- | --- |
| In `TestANodeThatLagsOffersItsMempoolToAFurtherPeerOnlyOnceItIsLevel`, level peers tell height 0, not 1. | Right: a lead of one block was the bug. That a node which stays a block behind still offers its mempool is now tested on the backlog alone. |
| Three tests of late witnesses have a seventh node, which is down. | Right: without it the hearing is called off, and they would pass whatever it did. The marked test of that scene shows that a block can still get in. |
| The mark of a transaction from a peer's RPC moved to a node that discards results. | Honest: the old scene must now pass. |

### As strict, or stricter

| change | verdict |
| --- | --- |
| `TestSchedulesInWhichANodeWasOnceUnreadyTooSoon` replaces the test of 17790fb. 2034 and 77102800 left the open schedules. | Stricter: no rule is excused. The checker did not change. |
| Liars that invent receipts repeat the earlier ones. | A stronger liar, with the same assertions. |
| The rig of the bandwidth tests can reorder, and three more seeds are in tests that are expected to fail. | As strict: no older test reorders, and none of those seeds had to pass. |
| Marks of fixed bugs are gone, and the test of two labels resumes on three nodes. | Stricter. |

### Bugs that had not gone whole

| change | verdict |
| --- | --- |
| `TestAConfirmedSiblingThatExpiredOnOtherNodesIsAGap` attests the sibling itself. | Right: another test demands the opposite of the old input. The chain's tests have the whole path, and two marks for what is left. |
| A key that is listed during a stop, a stream's lost end, and a producer behind NAT beside full disks left the known issues. | *Run:* each still fails in one case: a node that is cut off for over 10 s, an empty stream whose connection times out, and a body of zeros. Those have rows and marked tests again. |
