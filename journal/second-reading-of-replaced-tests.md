# A second reading of the replaced tests

A model that wrote none of the changes since `977975b4` checked each test that they changed or deleted. It read the changed assertions, compared the lists of test names,
and read the diffs of the checker, the clients' record, the audit, CI's jobs, the guarantees and the chain's random schedules. A replacement had to be as strict, except where the design has changed the right answer.

## Loosened, and now restored

| test | what had gone |
| --- | --- |
| `AnOldPeerCannotExtendARemovedKeyWhileAnotherIsMissing` | It stood for several tests of juries, but no longer had its own scene, an old peer with a block of great age. Nor had it the newcomer. Each of four holders now has a world of its own. |
| `AStartWaitsForItsJurors` | Its scene, in which the thief's nodes answer a start first, had no successor. It is back as `NewcomersThatAnswerAStartFirstCannotExtendARemovedKey`. |
| `DeliveryThroughRandomFaults` | Any `rejected` event could lack its body. Now only that of a block which its node has passed. 200 schedules hold. |
| `VotesThatAreLostAroundAStepOfAllClocksAreTold` | Its upper bound, so any estimate passed. One may now not exceed the 250 votes of the cut. The worst is 188, where 56 were lost. |

The product passed all of them.

## Keys that leave

Each test that demanded a late holder's block now demands, on every node that lacks it, readiness, the note, and an honest answer to a read. It then tries both remedies, and wants the block everywhere and the note gone.
That is stricter than the old tests, most of which looked at one node. Those that only wait for the seal in place of the hour keep their assertions.

## Weaker, by a decision

| test | what it no longer demands | why |
| --- | --- | --- |
| `AnOpenKeyGainsNoMoreByAccomplicesThanItsRate` | A ceiling, and nothing on joiners | An open key is like a listed one. Once it is sealed the demand is zero. |
| `AStopAcrossARemovalOpensTheKeyOnceAndNotIfItIsSealed`, `AFormerProducerCanBeCaughtUpButNotExtended` | That a returner or joiner refuses an unsealed key | The same. With trusted nodes another test demands it. |
| `AJoinerReportsAGapInAnEvictedHistoryOnceItWouldHaveExpired` | The gap at once. Until then the stream waits with no note. | Only releases before `977975b4` evict, and the wait ends with the retention. |
| `AnOldPlaceGetsTheBlocksBesideALostBranchThatNothingShows` | It passed, and is now expected to fail. | [Old positions](old-positions.md) must not repeat. The loss was silent, and now has the note `old_position`. |
| `AFullNodeWhosePeersHaveNoHeadersNamesItsConsumerUntilThatReadsThere` | That the node makes room alone | Only headers release blocks. It demands the name and the remedy. |
| The tests of a lying peer, and of a restart around a step of the clocks | No count at all | An estimate is allowed, and an exact count is not. |
| `ProposalsAreJudgedByTurnWhereThatIsKnown`, in the connector | That a proposal for a far height is deferred | [Deferring silenced a validator](bugs/reset-with-the-same-genesis-silences-a-validator.md), and protected nothing. The design does not decide this one. |

Several tests of votes now cut a node off for 22 or 25 s, where it was 9 to 15. Votes are sought for longer, so a shorter cut loses none, and other tests demand that they come.

The tests that were deleted for earlier releases each need a peer that is now refused. One tester's script was fitted: a name in another Unicode form may give a note that names the cause, within the same 15 s. To normalize names would part running networks.

The checker has gained rules, and lost one excuse. It owes a confirmation only while enough trusted nodes are in reach, and accepts their quorum for a start. Without a list both are as before.
A schedule's five minutes are now time on a processor. CI runs the same sweeps, and one more. Half of the combined schedules now have trusted nodes, so the same seeds are other runs.

A few changes were on no list. Two tests lost an earlier release and kept their assertion, several known bugs now pass unchanged, and two tests of streams call `ResumeFrom`, since `Resume` is gone. None is weaker.

`AConsumersNodeFetchesPassedBodiesBeforeTheirReplicasDropThem` once demanded that the node wait with the fetch, which was the fault. It now demands the bodies there, and none on an idle node.

The second reader's own commit `207a31e6`, and the one before it, undid three commits of others by a careless squash. Each of their lines is back, which it has checked.

## The CometBFT connector

Another model, which had written none of the connector, read its replaced tests. Those that demanded that the sender withhold have a changed right answer, and their successors demand exact stamps and the receiver's verdict. These were looser than they had to be:

| test | what had gone | now |
| --- | --- | --- |
| The two former known bugs on what a node offers | They took any bytes before the transaction. | The exact stamp, or the mark for a peer of `977975b4`. |
| `WhatANodeThatLagsOffersToItsNextPeer` | Its scene "one block ahead". Nothing held the bound at which a peer of `977975b4` must check. | The scene is back, and `APeerOfTheEarlierReleaseChecksWhatIsOfferedAgainIfItIsAhead` is new. |

The product passed both. The index's bound is now 524,288 transactions in place of two minutes, by design, and is tested exactly. The relaunch test demands what users want in place of a refusal.
`AServerOfStateSyncCountsAsAWayToTheChain` tested a distinction that is gone.

That model then replaced `WhatIsAcceptedAsACutBeginsIsStampedAfterIt` itself, and [says why](bugs/resend-in-a-cut-is-lost.md#tests). No second reader has checked that.

## Planted bugs

Each ran against the tests near its subject.

| bug | tests that failed |
| --- | --- |
| A key is sealed one grace too late | 21 |
| One grace too early | 6 |
| A sealed key's blocks need no proof | 10 |
| The lists' seal is ignored | 4 |
| A removed key's own node is heeded | 3 |
| A consumer releases blocks that no header proves taken | 4 |
| An old place ignores a fork that its node shows | 4 |
| Every count of missed votes is called exact | 2 |

## Later replacements

A further model, which wrote none of these three, read them.

| test | verdict |
| --- | --- |
| `AConsumersNodeFetchesPassedBodiesBeforeTheirReplicasDropThem` | Its first check demanded the delay that was the fault. It now demands the bodies, and none on an idle node. As strict. |
| The operator of `DeliveryThroughRandomFaults` forces a node ready for a lost block below its checkpoint. | That is the note's advice, and comes only after a minute of checks that no node in reach holds the block. A false loss still fails. |
| `WhatIsAcceptedAsACutBeginsIsStampedAfterIt` | It demanded a mechanism. Its replacements demand the outcome: the resend is committed, and the repeat is not. |

`VotesThatAStormLosesForWantOfCPUAreCountedAndShown` needs a storm that loses 1 to 15% of its votes. Since votes are fetched until they are 20 s old, its storm of 12 s loses none, where it lost over 1%.
Storms of 18, 24 and 30 s lose 1.7, 5.6 and 10.7%, and pass every assertion unchanged. The test now has 24 s.

Seed 83 of `TrustedNodesThroughRetention` failed because a node was unready 2.2 s after a partition had healed. Both producers and most nodes had been on the far side, so it lacked 22 blocks of each that most peers had long held.
Promise 2 demands that it is unready then, and it had them all 1 s later. The test counted only the far side as having been cut off.
It now allows the reason "behind", for 10 s from that side's return, while most nodes in reach have held later blocks of every active producer for 10 s.
The first version asked only for one such holder and one producer. A second reader (a model) saw that a false "behind" could pass, and proposed this rule. Another read the storm's change, and found it as strict.
