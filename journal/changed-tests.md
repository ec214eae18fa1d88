# Did the fixes weaken a test?

A reviewer (a model) that wrote none of the fixes read the removed and changed lines of the tests, the checker, the audit, CI and the promises,
from `87fee5a` to `a09915c`. That includes tests that were added and then changed. *Run* marks a change that was also undone and run. The other verdicts come from reading.

## Weaker, and restored

| change | verdict |
| --- | --- |
| `TestARestartDoesNotRenewWhatARemovedKeyMayAdd` restarts 6 minutes after the deadline, not 1 (`0554ac2`). | Its reason, that a crash sets the store's clock back, is a fault of the product. *Run:* at 1 minute a node takes 10 more blocks. That case is now `TestACrashDoesNotReopenARemovedKeysDeadline`, marked as open. |
| 77300033f left `TestSchedulesThatWereOnceLate` (`c841007`), and was in no list. | *Run:* it passes, and is back. It is [not surely cured](bugs/dead-holders-count-as-sure.md). |
| 1170v fails since a voter that nobody answers refuses casts, and no test showed that. | *Run.* The checker is unchanged, and the seed is listed as open. |

## Easier, with a reason

| change | verdict |
| --- | --- |
| `TestABlockConfirmedInAMinorityOutlivesItsProducersRemoval` opens all sessions when the partition heals (`4a6b06b`). | *Run:* without that, the case in which the majority restarts takes 15 to 20 s where 10 are allowed, and its nodes call the block excluded meanwhile. The test's world has no overlay to call lost peers, so the change stands. The case was not timed with the real overlay. |
| The script for [a failed publish](bugs/failed-publish-appears.md) also accepts `unknown_outcome`. | The block can still appear, but the answer now says so. The script demands the right number and hash, three holders and `wrong_seq` for other bytes, and still fails a plain 500. It no longer asserts readiness, but either pass needs a publish to be answered. The original script still fails when the block appears. |
| `TestAProducerCannotKeepItsHistoryAliveWithRivals` wants an empty store one retention later. | The old blocks must be gone at the old time. Only the rivals stay, and the old test had one deleted before its own retention ended. |
| `TestOnlyOneOfSeveralProducersIsSparedForItsBacklog` is replaced. | It demanded that a bare claim be believed. Its successor keeps both cases and the 7 s, and adds two. |
| The audit skips its scene of two protocols if the earlier release speaks this one. | The scene does not apply then, and a rolling upgrade is audited. Older releases get the old scenes. |
| `TestAMinorityThatDeliversNothingOnlyDelaysAGap` allows 12 minutes, not 2, against a peer that withholds the body (`a09915c`). | The short wait gave [a false gap](bugs/busy-holder-false-gap.md) beside a busy holder. The longer one is the stated cost of that fix, and the other case keeps its 2 minutes. |
| CI lets the seeds in `open_test.go` fail. | Each may fail in one kind only, and must. None is a wrong answer or stuck, the only kinds that CI's sweeps counted before. 77300016f and 5001109f moved there from the cured seeds. 1082 and 2028, which CI draws, were added untraced. 2243 and 1178 left it, and pass (*run*). |

## As strict, or stricter

| change | verdict |
| --- | --- |
| `TestAlteredEchoDoesNotPassForTheWork` stops the voter's polls (`57854db`). | *Run:* without that it fails only its check that a vote met the corrupt relay. Delivery is demanded as before. |
| `TestTheSocketIsItsOwnersAloneEvenInADeepFolder` allows `.api.spare`. | Exactly that one plain file. |
| `stranded_test.go` signs its replacement. | Only the fixture changed. |
| `audit/scenes_retries.go` and `retry_test.go` | Changed and changed back. What the undone fix covered has [a marked test](bugs/retry-after-anothers-success.md). |
| `TestANodeWithOneLiveContactKeepsPollingIt`, `TestWitnessesAreAskedForLittleButTheSamples`, `TestABurstOfLargeBlocksWaitsForTheUplinkButNotForEver`, `TestAStartWaitsForAHeaderThatCameWhileItsDiskWasFull`, `TestANodeWithTheLongestLagIsUnreadyForOneProducerOfSeveral`, `TestWhatARemovedKeyGainsByAccomplicesIsBounded` | Each sets its scene in another way, with the same assertions and limits. |
| The checker | A refusal no longer excuses a start, and each lost vote must be counted. `gone` is split from `not_served` and excuses nothing new. The stories that were removed tested the excuse for refusals, but for one on the 5 s, which `waking_test.go` also covers. |
| The vector of Heads has one more byte. | An added field, by [the rules](../docs/protocol/extending.md). |
| More seeds for a slow link, and kills over 7 s of a start | Stricter. |
| The promises | None was reworded. The excuses now name two allowances that the checker already had. |

# From `13f1470` to `b1d8b2d`

Another reviewer (a model), which wrote none of these changes, read the removed and changed lines of the tests, the checker, the simulator and CI.

## Weaker, and restored

| change | verdict |
| --- | --- |
| `TestAFallToATwentiethLosesNothing` has other seeds (`8bd542d`), and three of the old four were in no test. | *Run:* 9001, 9003 and 9004 pass, and are now `TestMostFallsToATwentiethLoseNothing`. 9002 passed at that commit, and now loses 169 of 51,156 pairs. It stays in the marked test. |
| 17790fb, a cured seed, is listed as open (`4057082`). | *Run:* it passes at `13f1470`, and now a node is ready 0.1 s late. The listing also excused late blocks, which is what the seed was kept for. `TestTheBlocksOfSchedule17790AreStillInTime` demands everything but timely readiness again. The late readiness is not fixed. |

## Weaker, and left so

| change | verdict |
| --- | --- |
| 1594, 1687 and 2034, which CI draws, are listed as open. | *Run:* all three pass at `13f1470`. Each is now late, and was listed instead of fixed. 1594 is a stated cost of [a fix for a wrong answer](bugs/address-filter-nat-counts-itself.md). 2034 is only partly traced. |
| 81h, 139h, 5001109f, 99300450f, 99300774f, 99300846f and 99300897f left the open seeds. | They pass because timing shifted, and not by a fix. 5001109f was the only seed with a link as slow as the chain. |

## Easier, with a reason

| change | verdict |
| --- | --- |
| `TestAKeyThatIsListedAgainAfterAllEvictedItPublishes` lists the key again only once its blocks would have expired. | *Run:* the old scene still gets `lost_block`. Its blocks are inside the window and lost everywhere, so that is [the promised answer](bugs/relisted-after-eviction.md), and the old test was wrong. Two new tests keep that scene, and demand a publish after expiry or replacement. |
| The chain's package left CI's race step (`b1d8b2d`). | Neither the package nor its tests start a goroutine, beyond running separate worlds in parallel. Its tests still run without the detector, and the root package races the chain in real nodes. *Run:* it passes under the detector, in 551 s on three shared cores, near the 10 minutes that `go test` allows. |
| Seven seeds with faults of addresses are listed as open. | The faults are new, and CI's sweeps do not draw them. 32503a is a wrong answer, so it no longer holds that no open seed is one. |

## As strict, or stricter

| change | verdict |
| --- | --- |
| `TestANodeThatRestartsInAStormOnFifteenMbitGetsItsWindow` | Stricter: the downlink has a real queue, the last 500 votes are demanded too, and it also runs with five nodes. *Run:* the old test passes unchanged. |
| `TestAFallIsFollowedThoughTheDownlinksQueueStaysFull` | Stricter. The old case is one of ten, with the same upper limit and a new lower one. |
| The story "unless its store lists it" is gone, with the checker's allowance. | Stricter. The story before it now has the same memory, and demands the opposite verdict. A node behind NAT is also due to be ready only with that one answer more. |
| `TestANodeBehindNATNeverCountsItself` | The same assertion and seed, with four more seeds and no mark. The simulator's NAT keeps out every new port, so it cannot show a NAT that filters by address alone. That has a marked test in the overlay. |
| The checker knows moved nodes and names that do not resolve. | It excuses more only under those new faults. |
| A listed seed may be a basic one. | Its name then ends in `b`, so no other listing covers it. |
| Other changes to the tests of the chain, the votes, the push, the fetcher, the store and the host | Marks of fixed bugs removed, cases added, or fixtures that follow a changed signature. The limits are the same. |

# From `a31ebcd` to `88b7342`

A third reviewer (a model), which wrote none of these changes, read the removed and changed lines of the tests, their harnesses, the checker and CI. No code of the audit and no scenario changed.

## Weaker, and restored

| change | verdict |
| --- | --- |
| 1687, 2034, 31346a, 35044a and 210200f left the open seeds. | *Run:* all five pass before `2ec7c6b`, a change to proofs of reachability, and fail after it. So they were not cured, and are listed again. Four starts are 0.2 to 2.9 s late, and one block takes 10.6 s. CI draws the first two. The failures were not traced anew. |
| 77300016f, 88300039f, 99100468 and 1594 left the open seeds, and no test named them. | *Run:* they pass, and are now `TestSchedulesThatWereOnceOpen`. 99100468 passes [by timing alone](bugs/open-schedules-traced.md). |
| `TestAFallToATwentiethLosesNothing` has four other seeds. The old four were held only to a pooled loss of 0.2%, where the promise allows 0.1%. | *Run:* 9002, 9034 and 9053 keep every promise, and have joined `TestMostFallsToATwentiethLoseNothing`. Since `2ec7c6b` the four new seeds pass and 9013 loses 163 of 51,127 pairs, so timing decides which seeds show the bug. The marked test now also has 9013, 9035, 9072 and 9089, which fail. |

## Weaker, and left so

| change | verdict |
| --- | --- |
| "Two of three, each listed twice" in `TestMostBootstrapNodesAreCountedByNodeAndNotByAddress` now demands no quorum. The resolver's test of families is gone with its code. | Two of six addresses are not most, so the new verdict is the promised one. But a new network with such a list and one dead family [needs `force-ready`](bugs/mixed-families-make-quorum.md), and no marked test shows that. |
| 72000930f, 81000579f and 72000301f are listed as open. | Each has a stated cause and was listed instead of fixed. CI's sweeps do not draw them, and none is a wrong answer. |

## Easier, with a reason

| change | verdict |
| --- | --- |
| The checker excuses a refused cast if clocks keep the vote from spreading (`outOfTime`, for 1170v). | A node must refuse a cast that it cannot spread, so the old rule was wrong. The excuse comes from the faults alone. One peer in time ends it for a voter whose own clock is right. *Run:* with a planted bug, a voter that goes on refusing once a peer has declined, the old and the new checker fail the same 11 of 40 schedules, 1170v among them. |
| A node that has had an empty disk and nobody in reach knows, after a restart, only the bootstrap names that resolve then (`restartBlank`, for 32006a and 35339a). | Such a node has no address to keep, so this is the first excuse of the promises. *Run:* with a planted bug, names that resolve late never reaching the core, both checkers fail the same 14 of 120 schedules, 32006a among them. |
| `TestARequestThatACrashCutOffDoesNotTakeAStandbysBlockThatHadCome` gives the peer's block an age of 1 ns. | The fixture follows the product, which now saves every peer's block so. `TestOnlyItsPublisherHasMadeABlock` holds that half. *Run:* it fails if peers' blocks are saved with no age. |
| `TestNeighboursThatClaimToHaveDialedAPublicAddressAreNoQuorum` moved from the chain to the overlay. | The overlay now decides a peer's subnet. The test demands one subnet for neighbours, and three for callers that prove their addresses. No one test runs both halves. |
| `TestVotesThatDieWithTheirVoterAreCounted` lets the voter keep its record of what it owed. | The old scene is `TestVotesThatDieWithTheirVotersRecordAreCounted`, and is still marked. |

## As strict, or stricter

| change | verdict |
| --- | --- |
| `TestAHomeWhoseNATFiltersByAddressHasNoProofInANetworkWithoutStrangers` gives the home a private address. | It lost its mark with a fix, and has it again since that fix was undone. The assertion is the same. |
| The overlay's test network sends dial-backs from new ports by default. | As real nodes do. Two tests turn that off, for peers of an older release. |
| `TestAPongThatComesAfterItsRetryCounts` | It finds the first ping's number even if a retry has left. The assertions are the same. |
| `TestTheBlocksOfSchedule17790AreStillInTime` is removed by this review. | 17790fb is no longer open, so `TestSchedulesThatOnceFailed` holds it to every rule. It passes because timing shifted. |
| 72000134f left the open seeds and came back. | As before. |
| 569h, 71003794, 32503a and 75000005h left the open seeds. | Tests of their fixes name them. |
| Three tests left `tip_open_test.go`. | They run unmarked with the same assertions, and one also restarts its peers. |
| The manual's recipes, the random schedules of keys, `TestBothSidesOfAPartitionCountEachOthersVotes`, and CI's 500 split schedules | Stricter: one more restore, a check of each new block's link, every node's count, and more schedules. |
| Other changes to the tests of the chain, the votes, the fetcher, the store and the host | Marks of fixed bugs removed, or fixtures that follow a changed type. The limits are the same. |
| `expectCounted` in the tests of the votes, and 93000111v | Stricter: the counts must be exact, and the seed left the open ones with its fix. |

# From `15bbed6` to `5fb9798`

A fourth reviewer (a model), which wrote none of these changes, read every change to the checker, the record and the fault tests, and the removed and changed lines of all other tests. The audit did not change.

## Too loose, and tightened

| change | verdict |
| --- | --- |
| The checker [counts a node's buckets at its last handoff](bugs/buckets-counted-before-the-push.md). | The old rule was wrong: the promise goes by the buckets that a node has when it pushes. But a late handoff of a small subtree also counted joiners outside it. Now only a handoff of the node's largest subtree moves the count, and a new story fails without that. *Run:* with every push sent twice, the old and the tightened checker find a broken bound in the same schedules, of 105. With pushes charged at half their size, they differ only in 81000613f, which the old one fails with no planted bug too. |
| A start has [the time to fetch from a holder that does not list the key](bugs/unlisted-holder-makes-a-start-look-late.md). | The old rule was wrong, and this is the second excuse of the promises: in 99300038f the node saves 1.5 MB every 7.7 s, which is 74% of its downlink. But the excuse also covered a wait for a holder that sent nothing, which is the node's own delay. Now the holder must have sent bytes of the block to that node, and the start must have saved it. *Run:* the new story "the holder sent it nothing" is caught by the old and the tightened checker, and was not in between. With every start held for 22 s, both fail the same 101 of 105 schedules. |

The second excuse counts only each producer's top block, so 99300038f passes by 0.16 s. That errs on the strict side, and I left it.

## Weaker, and restored

| change | verdict |
| --- | --- |
| 35044a and 93000111v left the open seeds, and no test named them. | *Run:* both pass, with the old checker too. They have joined `TestSchedulesThatWereOnceOpen`. |

## Weaker, and left so

| change | verdict |
| --- | --- |
| 61000320f is marked as expected to break `ready_early`. | The seed is new, and [a wrong answer](bugs/lost-blocks-published-again-during-a-start.md). The mark also covers its `ready_late`, which is not traced. |
| `TestWhatTheInterfacesQueueDropsIsCounted` drains at 1 kbit/s, not 10 Mbit/s, and allows one uncounted run, not two. | The workload is easier, and what it avoids is a real gap in the counts. The old rate is in `TestWhatAQueueCutsOffARunIsCounted`, which is marked. *Run:* the first passes and the second shows the bug, three times of three. |
| Seed 2 of `TestMembersThatRelayNothingDoNotStarveThoseThatWork` is marked, and two seeds are added. | The test is newer than `15bbed6`. Its scene and limits are the same, and the failing seed stays in it. Read, and not run. |
| Two tests of validators as replicas, and a marked third, became the marked `TestValidatorsCountAsReplicas`. A replay of two branches of one length must now take the first saved, and not the replacements. | All four tests are newer than `15bbed6`, and follow changes to the product. No test has the other two scenes of validators any more. Read, and not run. |

## As strict, or stricter

| change | verdict |
| --- | --- |
| 1687, 2034, 31346a, 72000134f and 99300038f left the open seeds. | Tests of their fixes name them. |
| `TestMembersThatRelayNothingDoNotRaiseTheRunsMean` | Its scene moved to a function. Seed 1 is the one that it had. |
| `TestAFifthBranchWithTheSameBytesIsConfirmed`, `TestAValidatorFindsBothSentriesAfterTheyHaveSwappedAddresses`, and 300 nodes with no parity | They run unmarked with the same assertions. The last still needs `-long`, which CI sets. |
| `expectCounted` in the tests of the votes | Stricter: the counts must be exact. |
| Other changes to the tests of the chain, the record and the manual | Fixtures that follow a changed signature or recipe. The limits are the same. |

# From `bc17a88` to `5ca8b44`

Another reviewer (a model), which wrote none of these changes, read every change to the checker, the record, the simulator, the real lab and the audit, and the whole model of `TestDeliveryThroughRandomFaults`.
Of other tests it read the removed and changed lines, leaving out changes of names alone.

## Too loose, and tightened

| check | verdict |
| --- | --- |
| The model counted the copies of a confirmed block, and not of its predecessors. | Now of both. *Run:* seed 133 showed a bug. A replica that began at a checkpoint counts, so a pending predecessor can have no copy. That is [fixed](pending-predecessors.md), and the model has no exception for it. `TestReplicasAtACheckpointFetchPendingPredecessors` replaces the marked test, and also demands the confirmation. Predecessors from a replaced number down are not counted: a lost block must not stop its key. |
| It did not owe a block that was accepted before retention passed, and confirmed after. | Now owed, unless its number has expired. |
| A reader that ignores siblings was owed nothing with the label that judges reject, even with no judge. | It must now get the block, a conflict or a `rejected` event. |
| After any fork, `false_conflict` allowed a possible conflict over nearly any number, by the deleted rule of 24 hashes. | If the application has had that block, the node must now have cause to repeat it. Three stories that passed are now caught. |

## Easier, with a reason

| change | verdict |
| --- | --- |
| A possible conflict is allowed for the same bytes on another branch. | The key did sign two headers of that number. The record does not say which the node held, so the rule cannot be exact. |
| `vote_uncounted` leaves out votes that were signed in the last 8 s. | Only the lab's own late call moves that time by over 2 s, and a simulated lab is never late. |
| A receipt that leaves records the saves of its predecessors. | Only of blocks that a finished write has put in the store. |
| `TestNoShredLeavesOnceItsMemoryIsGivenBack` | It has the safety of the test that it replaces. The two tests of the memory bound run unmarked, with the same limits. |

## Limits that are open bugs

- **A ninth expired sibling** is passed silently. A node must forget hashes, but one number would record that it has forgotten some, and tell the two runs apart. It has a marked test, as has a node that never saved the sibling.
- **A bootstrap node's invented receipts** count even while an honest contact answers. [The argument](bugs/invented-receipts.md) covers only sentries. That is [fixed](receipts.md#one-relays-word).
- **An old cursor drops its trail** with the first block that it takes, so a version that the node gets later is not handed over. [The argument](positions.md#earlier-releases) covers only crossings that are over 24 blocks old.

The last two come from reading, and have no test.

## Two later replacements

A reviewer (a model) who wrote neither read both, and found each at least as strict as before.

| test | verdict |
| --- | --- |
| `TestReplicasAtACheckpointFetchPendingPredecessors` | It demands the confirmation, and the copies at that moment in place of after 10 s. *Run:* all four cases fail if replicas do not fetch. It now also checks that they lacked the first block. |
| `TestAValidatorBehindSentriesPublishesVotesAndIsListedByThemAlone`, in `5c81acac` | Each receiver's first vote must still be the one cast, and now the validator's too. The race was the test's: a stream carries votes that are on their way when it opens. |

## The last fixes of losses

A reviewer (a model) who wrote none of these read each. *Run* marks what it also ran.

| change | verdict |
| --- | --- |
| `wantLost` counts a holder only once it has had the block for 20 s. | The wait is right, but the promise is 10 s. **Tightened** to that. *Run:* 400 fresh schedules pass. |
| `TestNoFallToATwentiethLosesVotes` replaces three tests. | Stricter for each run, with all their seeds. But the bound of 1,647 lost pairs in all had gone, and a thousandth of each run is more. **Restored.** *Run.* |
| A loud voter that produces large blocks need no longer refuse a cast. | As strict on loss. A refusal was no promise, the delay shows the load, and the case near the uplink's rate still demands refusals. |
| `listLate` notes a node's copies before it unlists the key. | Right: that fault can destroy copies, like the others. Only held blocks are noted. |
| `wantCopies` passes over a replaced number. An accepted gap excuses only expired numbers. | Both stricter. |
| `noteLateParent` counts a late parent as a branch end. | Easier, but only on when a marked repeat is allowed, and only on a node that lacked later blocks. No miss is excused. |
| `TestDeliverySchedulesThatAreStillOpen`, and the marks and remedy of fixed bugs, are gone. | They expected failures. Directed tests now demand success. |
| An old position above a fork gets every held block, and an old cursor that crossed gets block 1 too. | Still exact sequences, and they lose nothing. They do pin a weaker promise on repeats, which the manual states. |
| Five cursor texts gained a byte, and a gap's `others` have a lineage. | As strict. No released text changed. |
| `votes_uncounted` leaves out the first 132 ms of a stream. | Right: the node books its first slot under another counter. Adding that one would excuse far more. |
| The test of eight expired siblings is gone, and two tests follow renamed calls. | Stricter. The helper now demands the hash, and silence for a reader that was never away. |
| An absentee counts the conflicts that its reader had for numbers that had expired by then. | Right: it has been told. |
| The key publishes until it comes near an absentee that is 8 or more ahead. | **Easier.** It hides a reader that is never told while its key is idle. That [has since been fixed](expired-forks.md#the-position-records-what-it-has-settled), and the key stays idle. |
| The chain's test peers have today's abilities. | Right for new nodes. These tests then have no peer of an earlier release unless they make one. |
| `TestTinyFramesThatNobodyReadsTakeBoundedMemory` doubles its load, and its allowance went from 4 to 8 MiB. | The load is stricter, and the allowance was too wide. *Run:* 36 runs used 3 MiB of it at most. **Tightened** to 5 MiB. |
| `TestADialWorksAfterAnyPause` closes the ends apart, over more pauses. | Stricter. |

# From `8e29ae24` to `cd6878a5`

A reviewer (a model) that wrote none of these changes read the removed and changed lines of all tests, and every change to the checker, the scenarios and the guarantees. The audit did not change.

## Too loose, and tightened

| change | verdict |
| --- | --- |
| `TestALinkThatHasFallenIsNotJudgedByEarlierPushes` restarted the limit itself, so nothing tested that a pause does. | It goes through `Fetcher.spend` again. *Run:* without the check for a pause the pace is 760 Mbit/s, where 3 are allowed. |
| `FuzzUnpack` lost its bound on length where parts were skipped. | The old bound was wrong, since added fields are written back. Now each message may gain only their zeros. *Run:* 357,000 inputs. Comparing the bytes as well was wrong: unknown flags and values are not written back. |
| An absentee that is 8 or more ahead had 90 s more to be told. | Its key now stays idle, which is harder, but the time was not needed. It has 5 minutes again. *Run:* seeds 1 to 750. |

## Weaker, and left so

All but the last two, which are no bugs, have a row in the [known issues](../docs/known-issues.md).

| change | verdict |
| --- | --- |
| The only relay of members behind NAT had to accept all of 70 votes a second. It then had to accept all of 40, and 80% of 70. | A limit was loosened, as the price of losing nothing in a fall. **Tightened** to 45 and 85%, which is still weaker. *Run:* over 20 s it accepts 95% of 50, 87% of 55 and 80% of 60. Of 70 it accepts 91%, over 6 s. |
| 35044a is an open seed again. | *Run:* a start is 1.5 s late. It had passed by timing. |
| 142001459f left the open seeds and came back. | As before, and not traced. *Run:* a mean of 5.72, where 5 is allowed. |
| The test of the votes' low priority no longer has a second slow block within the term. | It held that a term is never extended. Now each slow block renews it, so votes stay late for as long as blocks are slow. It also leaves out the 0.6 s in which a block is due. |
| The guarantees say that a voter that also produces can lose a few votes at a twentieth. | A narrower limit, by this review: [2 runs of 200](congestion-control.md#the-votes-keep-their-own-control) lost 6 pairs. Its row had left the known issues too early. |
| The advice after a calm block is 105%, not 120%. | As exact, but it pins [a smaller margin](lean-push.md). The case with loss is unchanged. |
| The lab flags the votes of a round as urgent. | An easier workload: the figures of `rounds` now need the flag. [Without it](votes-urgent.md#who-decides) a round takes 0.88 s and not 0.51. |

One test did not change, and no longer passes. *Run:* in `TestMembersThatRelayNothingDoNotStarveThoseThatWork`, which needs `-huge`, the marked seed 2 passes, and the unmarked 4 and 5 fail with blocks up to 23 s late. The mark was left where it is.

## Easier, with a reason

| change | verdict |
| --- | --- |
| `false_conflict` allows a possible conflict before a block of an accepted gap. | The old rules contradicted each other: `conflict_untold` demands that event. The block must be published, held, not yet taken, and in a gap that this reader accepted. It must then be delivered, which is new. |
| `TestRetentionThroughRandomFaults` takes such a block too. | It refused every sibling, though the manual promises these. It takes one once, in a gap that its reader accepted, with the first hash, straight after a possible conflict that names only that. It does not demand one. Read, and not run. |
| A voter may owe a round trip less. | The bound is tighter, and as exact. Far voters refuse sooner for it. |
| The imagined later release marks only a datagram's carrier, and takes several messages in one. | Real datagrams now have piggybacks. The checks of marks and notes are the same. |
| `TestTheNodesOwnCongestedUplinkConfirmsAQueue` is gone. | So is its code. Both were new. |

## As strict, or stricter

| change | verdict |
| --- | --- |
| `wantCopies` steps over a missing block, and excuses only replicas that judge. | Stricter. |
| `TestATopUpSparesTheProducerOnceTheShredsAreShed` has another stripe. | Stricter. *Run:* it crashes without its fix. |
| The tests of the book and of disk faults call `Sync` after a new number. | As a node does. Their faults and checks are the same. |
| 72000645f, 1216 and 82003208f left the open seeds. | Other tests name them. They pass by timing. |
| The simulator reads the disk when it records a doubtful save early (2948). | The record was wrong: it took a rotten copy for whole. This adds a reading of the disk, and no excuse. Read, and not run. |
| Two marks of known bugs are gone, and the test of overload has a second seed. | Stricter. |
| The test of a stuck background keeps its storm going, and waits 300 ms for 250. | Its assertions are the same. |
| The guarantees on expired siblings and predecessors | They promise more, except that a conflict may name a block that the reader had. |
| Other changes | Fixtures that follow a changed type or name. `widePush` has the value of `minPush`. |

## A gap's window

`d2faf8a8` starts the window at the first header that shows a missing block to be signed, and not at the first refusal. Read, and not run: the block was signed before that moment, so after a window it is
past retention, and the other conditions of a gap are unchanged. One margin is gone. If a header's body never got out and the key then idles for a window, two liars no longer have to keep up their claim for that window.

## Absentees that waited in turn

Seeds 8000877, 8001542, 8002045, 8002051 and 8003150 of `TestDeliveryThroughRandomFaults` said "passed silently". The test was wrong.
It opened an absentee's stream only once the one before had been told, and gave them 5 minutes together. A reader far ahead on a lost branch [waits half the grace](expired-forks.md#the-position-records-what-it-has-settled), 90 s there, on each node anew.
With three or four such readers the last was told after 306 to 394 s. In 8003150 the reader that was blamed had been open for no time at all. The 90 s that `30b2bf7d` removed would have hidden four of the five.

All now resume together, and have 2 minutes. What they must hear is unchanged. They no longer open one after another, so those on the new disk all meet it before it has heard from a peer.

*Run:* the five seeds pass, and so do 200 from 8200001. In 150 from 8100001 the last reader was told within 11 s, or once after 91 s. With the conflict of `awaitLatest` removed, the first four seeds fail. The fifth was not tried so.

A second model read the change, and found it stricter: the same demand, in 2 minutes for 5.

## Since `9ae489b2`

A model that wrote none of these changes read every line that left a test, the lab's checker, the audit or the guarantees.

### Weaker

| change | verdict |
| --- | --- |
| 569h, 2034, 99100468 and 72000930f moved to the open schedules. | The old tests were right, and these runs are late. Three of them pass without the votes' earlier first poll. Four others went the other way by chance. |
| Later 569h and 72000930f passed again, and 72000645f and 1882 became open. | Those two tests were right as well. |
| `go test ./...` runs two schedules of each list, one seed of overload, and fewer random schedules and trees. | Weaker by default. CI runs all that it did, with `-long` and the counts. |
| `fetch/limit_test.go` went with the pull's own rate (`769205f0`). | The gauge has tests of a fall, of random loss and of senders that fail. None asks that a recovered downlink is filled within 2 s, and [with one peer it is not](record-check.md#the-gauge). That has an expected failure now. |
| A crowd from one subnet may cost 4,000 bytes an identity, and no longer as much as it sent. | The figure is lower, and the claim is weaker: a node can send such a crowd more than it gets. The old claim held only because the crowd wasted Hellos. |

### As strict, or stricter

| change | verdict |
| --- | --- |
| The absentees' check follows ancestry through lost blocks (`ce328d8e`, `815a6968`). | The old one broke its own rule. *Run,* on 60 seeds from 26000001: with no conflict for single expired ends, the old check and the new fail the same 44. With none for loose ends and the latest header, the same 2. |
| `TestAStarvedVoterRepairsNothing` has a vote 0.1 s past the push's time, for 0.5 s. | The old age would now assert nothing. *Run:* it fails when a starved voter repairs. |
| `TestACutMessageIsMalformed` lets two lengths parse. | The second is the whole manifest of before, and each shorter one is still cut. |
| The gauge's tests of delay are gone. | Reports have no time now, so nobody can lie about it. |
| A modest block comes among the first two, the test of collapsing senders counts cuts, and a known bug's mark is gone. | Stricter. |
| The lab's checker adds hints to their block's upload, and takes no hint for a signed number. | The same without hints. Unsealed ones are held to each node's bound, the run's mean and the key's rate, but to no mean of their own. |
| `TestAJudgeSeesUnsealedBlocksOnlyIfItAsks` wants the refusals before the seal. | Stricter. |
| `TestAPeerOverItsLimitsIsToldThatTheNodeIsBusy` makes more dials. | The old one needed luck. Its assertions are the same, and another test holds the limit on handshakes under way. |
| The guarantees on predecessors and loose ends | They promise more. |
| A starved node accepts votes for 8 s. | The promise is a *stated* window and no repeat. It is stated, and such a node already delivered votes that late. A forgotten slot shuts its votes out at any age. *Run:* [no repeat on starved nodes](record-check.md#votes-through-pauses). |
| Other changes | Fixtures that follow a changed type, name or bound. |

## Since `f7e2ce67`

A model that wrote none of these changes read every line that left a test, the lab's checker, the audit or the clients' record, up to `3aa1eb1b`.

### Weaker, and restored

| change | verdict |
| --- | --- |
| The backlog counts a vote as dropped at 8 s, and mostly delivers it later. No line of `vote_uncounted` changed. | Weaker all the same: a simulated storm regained 8.3 of its 10.4 million drops, and each could stand for an uncounted loss. The checker, the clients' record and the storm's test now subtract `votes_regained`. *Run:* 100 schedules with votes from 25000000 have no uncounted loss. |
| Our first form of that subtraction | Too strict. Regained votes can be from before a start: a real node regained 4,162 and had dropped 3,412 since. So only those beyond `drop_vote_before_start` are subtracted, which leaves that much slack after a restart. |
| `TestEveryVoteThatASlowNodeLosesIsCountedOnceAndNoneIsFetched` subtracts the regained votes. | Its node regained all 4,638 that it dropped, so it checked no lasting drop. A slower node now has to lose some, under the same equation. |
| `TestPostsOverHTTPReachAnotherNodesStream` waits until nothing is unsent. | That wait also ended when the post was given up. *Run:* it now fails if receipts are ignored. |
| `TestANodeIsBehindOnlyWhileOldBlocksShareItsLinkWithABusyChain` looked at 0.2 s, for 2 s. | It looks at both. |

### Weaker, and left so

| change | verdict |
| --- | --- |
| 72000930f is an open schedule again. | The old test was right, and this run is late. 1882, 25000191s and 99100468 went the other way. |

### Easier, with a reason

| change | verdict |
| --- | --- |
| Four checks no longer demand that a removed key's blocks go at once. | They demanded a loss. *Run:* the two on shares fail with the old eviction, and the one on rates fails with none. The audit's run on rates now checks no eviction. |
| Fixtures evict by a full disk, and call `Prune` themselves. | They skip the chain's timer, which `TestARateLimitBindsPushedAndFetchedBlocksAlike` still holds to 5 s. |
| After an overload no vote is held at 21 s, for 15 s. | Votes are kept for 20 s. |
| `TestVotesHandedOnWithInflatedHeightsBreakNoPromise` holds its 8 MB at 22 s, and at 10 s compares with an honest run (`7a4570f3`). | The old limit was outdated by keeping votes for 20 s. *Run:* an honest run holds 10.71 MB, and the attack 9.62, then 2.81. Seed, load, promises and no loss are as before. It is nearly as strict: the attack may grow by 5.72 MB at 10 s and 5.19 at 22 s, for 5.01. Growth that honest runs share, and that ends by 22 s, now passes. No leak was planted. |
| The two tests of `Yield` are gone. | So is the rule. Its successor has three tests. |

### As strict, or stricter

| change | verdict |
| --- | --- |
| The storm's test has a slowdown of 16, for 14. | Its premise is a loss of 1 to 15%. It has 5.2%. |
| `TestAnAnswerThatIsLostDoesNotKeepTheDownlinkBooked` looks at 21 s. | *Run:* it fails without the refund. |
| A node is away for 10 s, for 7, before it must count a loss. | A new test demands no loss at 7 s. |
| The validator behind a stopped sentry compares all its votes. | Still an equation, over more votes. |
| The checker demands any saved block of an accepted gap. The lone peer's test has three seeds and no mark. | Stricter. |
| The record takes `no_service` for due only if both twins are old, and waits for the last watcher before a start. | The old rule and the recorder were wrong. Bytes and statuses are checked as before. |
| The record owes a node no vote or block that its judge rejects. | It had no judges before, and the guarantees say the same. |
| `TestClosingReportsPostsThatNobodyTook` is new. | *Run:* it fails if either `Topic.Close` or `Node.Close` drops its error. |
| A real run's read-back leaves out blocks that were first saved after it began. | The old recorder was wrong. It listed a block at 12.00 s whose header came at 12.11 s, and which the store lacked when it opened and saved at 13.27 s. So `not_ready` at 12.73 s was right. Earlier saves, and the store's own list at a start, are checked as before. |
