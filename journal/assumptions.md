# Assumptions: runs that look the same

Each argument names two runs that need different answers, and give the node the same disk and the same datagrams. Models wrote them. A second reader, a model that wrote none, then tried to break each.
It asked for any signal that the node has or could cheaply get, and whether trusted nodes end the case. A row left the known issues for [the guarantees](../docs/guarantees.md#assumptions) only if there was neither.
"Some bound must exist" was not enough, since it does not show that ours is the right one.

## Verdicts

**The argument holds, and the row has moved.**

| test | what the second reader tried |
| --- | --- |
| `NoNodeBecomesReadyOnOneSideOfAnEvenSplit` | Most trusted nodes are on one side only. But the other side sees the same if they have died, and must start then. |
| `APartitionThatBeginsAfterMostHaveAnsweredAStartKeepsTheNodeUnready` | Any last round of answers has a moment after it. The row also named partitions near a half, and nodes that have yet to find their NAT. The argument leaves those out, so they stay a known issue, with no test. |
| `ALostDiskInAPartitionSignsNoNumberAgain` | Four answers of five trusted nodes would name every confirmed block. But three must be enough to publish, and a pending block need be on none. |
| `AForkBetweenAReadersAnchorsComesInTime` | A reader can take blocks that no trusted node has, so their silence decides nothing. Only a position that names every number would. |
| `AStartWaitsForLostBlocksThatAreBeingPublishedAgain` | The producer's disk is lost too, and a new block can be given a number as well. |
| `ALostVersionThatNoHeaderNamesIsALostBlock` | Block 4 gives the hash of 3. To check its lineage takes that of 2, which nothing names. |
| `AGuardThatOpensARolledBackRecordSignsNoNumberAgain` | A snapshot takes the file's times along, and a sound guard can be idle for any time. |
| `VotesThatDieWithTheirVotersRecordAreCounted`, for a lost disk | No count exists anywhere. After a power loss a sync for each cast would give one. That is a cost, so that half stays a known issue. |
| `AHomeWhoseNATFiltersByAddressDoesNotCountItself` | Peers' new ports pass such a filter, and trusted nodes have met the node like the rest. |

**The argument holds without a list, and trusted nodes end the case.** These rows stay: all under [what trusted nodes end](#what-trusted-nodes-end) and [ended by trusted nodes](#ended-by-trusted-nodes-and-open-without-a-list),
a return that the node was never given, a key that a joiner never listed, and a sibling that only a minority has saved.

**It is a choice, or the argument is narrower than its row.** These rows stay, each with a fix or a measured attempt.

| test | why it is no assumption | what was tried |
| --- | --- | --- |
| `OneAccompliceCannotExtendARemovedKey`, `OneAccompliceCannotAddASiblingOfARetiredKey` | With a list, the first run's block is confirmed only if two trusted nodes have it. The runs are alike only once both are gone. | [Heed only trusted nodes](#what-trusted-nodes-could-do-for-keys) |
| `ABlockWhoseHolderReturnsAfterTheSealSpreads`, `ARetiredKeysSiblingsThatTurnUpAfterTheGraceSpread` | Two trusted holders are a signal, unless one has lost its disk. | [Take the word of two](#what-trusted-nodes-could-do-for-keys) |
| `AForkBelowANodesCheckpointComesToAReaderWhoseBranchIsLost` | In a real network the reader crosses to the other branch first, and its position then shows the fork. | [Fixed](bugs/blocks-held-back-behind-a-reader.md#below-a-lost-block), unless the key's last block is lost too |
| `AnOldPlaceGetsTheBlocksBesideALostBranchThatNothingShows` | The runs are alike. But the promises allow a marked repeat, so one answer would do for both, and the last release gave it. | [That answer, and a note](old-positions.md) |
| `AFalseAgeThatNoNodeCanDisproveMakesNoJoinerSkipALiveBlock` | To keep the block is wrong in neither run. It costs room. | [Keeping it on one peer's word](alternatives/lone-age-as-downtime.patch) |
| `RepeatsPushNoRealBranchOutOfAPosition`, `AnExpiredBlockInsideALongSideBranchDoesNotComeAgain` | A bound | [Two attempts](#bounded-positions) |
| `AReaderFromAmongANodesOldestAbsencesGetsNoConflict` | A bound | [Keeping 64 ends](alternatives/keep-64-loose-ends.patch) passes its 40 absences, and gives the same conflict after 100. |
| The five under [votes that do not fit](#votes-that-do-not-fit) | They are sums and no pair of runs. The sums are right, but rest on the 20 s for which peers keep a vote, and the losses measured there exceed them. | [Seeking votes for all of that time](votes-sought.md) |
| `VotesSpreadAfterClocksAreSetBackPastAllFingerprintsIntoATimeWithNoFreeGeneration` | A bound. The loss is reported. | [Fingerprints](votes-sought.md), which moved it |
| `APeerKeepsASessionWithEachTwin` | A bound | [Eight sessions](bugs/twins-shut-each-other-out.md) |
| `HundredsOfOriginsLeaveAHandshakeForAnother` | A bound. Nothing is lost or wrong. | Nothing new |
| `TwoNodesThatArePartedFromALargeNetworkFindEachOther` | Calling every node would do, at a cost, and `--trust` ends it. | Nothing new |

### What trusted nodes could do for keys

The second reader built both, and ran them among twelve simulated nodes, five of them trusted. Each figure is how many of eight bystanders have the block after two minutes.
One [heeds only trusted nodes' offers](alternatives/open-keys-heed-only-trusted-nodes.patch) of an open key. The other [takes an end that two of them hold](alternatives/two-trusted-holders-pass-a-seal.patch), in place of most, and its patch has the scenes.

| scene | should be | today | heed only them | the word of two |
| --- | --- | --- | --- | --- |
| Open. Of a confirmed block's holders, only the untrusted one returns. | 8 | 8 | **0** | 8 |
| Open. An accomplice offers a forged block. | 0 | 8 | 0 | 8 |
| Open. The accomplice is trusted. | 0 | 8 | 8 | 8 |
| Sealed. A confirmed block's holders return. | 8 | 0 | 0 | 8 |
| The same, and one trusted holder has lost its disk. | 8 | 0 | 0 | 0 |
| Sealed. A trusted accomplice offers a forged block. | 0 | 0 | 0 | 0 |
| The same, and one honest trusted node hears late of the removal. | 0 | 0 | 0 | **8** |

The first loses a confirmed block to stop a forged one, and losing nothing comes first. The second mends a loss that is loud and has a remedy, and lets one hostile trusted node pass a seal in silence whenever another lags. It was [taken later](bugs/trusted-holders-return-after-the-seal.md), for the same reason.

A third attempt refuses an untrusted offer only if [all trusted nodes but one deny the block](alternatives/trusted-nodes-deny-an-offer.patch). It stops the accomplice, and passes the first scene. But a confirmed block no longer spreads from its third holder once both trusted ones have lost their disks,
and each offer has every node ask all trusted nodes. The holder could prove the block only with their receipts. It has none when the publish returns, so that would add a round trip and a sync to every publish.

### Below a wide hole

In `SealedArchiveComesBelowAWideHole` the archive offers the owner's blocks 1 to 10, and in the other run a thief's. The last header that any node keeps is 13. Its lineage covers block 10, but only through the hashes of 11 and 12, and no node has that of 11.
So no check tells the runs apart. Nodes would have to keep a hash of each pruned block. No second reader has checked this.

## Starts

Most rest on one fact: **a dead node and a cut-off one look alike.**

### What trusted nodes end

These stay open only without a list, or while the listed nodes that it takes are down. The pair of runs then applies.

| row | run A | run B | with a list |
| --- | --- | --- | --- |
| `ARestartNeedsNoOperatorAfterMostNodesHaveDied` | Six of ten have died: it must get ready. | The six are cut off, and confirm blocks: it must not. | `TrustedNodesEndTheStartsThatHang` |
| `VisitorsKeepNoRestartUnreadyWhileAHiddenProducerIsIdle` | The visitors have left, and the producer is idle. | They are cut off, and the hidden producer is with them (`VisitorsThatTakeAHiddenProducerAlongAreMissed`). | the same |
| `ANodeThatIsKilledBeforeASlowFirstCheckEndsCountsItself` | The node is reachable. | It is behind NAT, and nobody counts it. Its disk has no result of a check in either. [Two fixes failed](bugs/killed-before-the-first-check.md). | the same |
| `ARestoredFirstNodeThatNobodyCallsIsNotReady` | It is the day of the backup, and the network has one node: it must get ready. | It is a later day, and its peers are out of reach. | `ARestoredFirstNodeWaitsForATrustedNodeThatItsBackupDoesNotKnow` |
| `TwoMachinesBehindOneDualStackNameAreNotBothAQuorum` | The name is one machine, with a dead address family. | It is two, and they are parted. | `TwoTrustedMachinesBehindOneDualStackNameAreNotBothAQuorum` |
| `AKeyWithSilentAccomplicesDoesNotProlongAStart` | The silent nodes have saved nothing. | They have confirmed the backlog, and are down. | `ABacklogThatNoTrustedNodeCanHaveHadDoesNotProlongAStart` |
| `MostContactsCannotForceAGap` | The contacts are honest, and nobody has the blocks. | They hide the archive. | `ContactsCannotForceAGapPastATrustedNode` |

### What they do not end

A node must start with all trusted nodes down. So wherever they are merely out of reach, it does what it would do without them.

**`NoNodeBecomesReadyOnOneSideOfAnEvenSplit`.** In A, five of ten have died, with any trusted nodes among them, and a restart must succeed. In B they are cut off and go on. The other five send the same in both.
To refuse both was built once, and [withdrawn](bugs/half-die-and-no-restart-is-ready.md).
So was [a tie-break](alternatives/even-split-by-the-lists.patch) against the side that has lost most of the trusted nodes, or else of the bootstrap nodes. It passes this test, and fails `TestARestartNeedsNoOperatorAfterHalfOfTheNodesHaveDied`, which is case A.
It also passes the test of 58 of 120 nodes, in one run. Used only where the table is a sample, it might narrow that bug, at the same cost in a large network. That was not built.

**`APartitionThatBeginsAfterMostHaveAnsweredAStartKeepsTheNodeUnready`.** In A, those who have answered then die, and the start must end. In B they are cut off at that moment, and confirm a block.
A further round of answers, from trusted nodes or others, only moves that moment. The block is later than the start, so the node is where it would be had the cut come just after it was ready.

**`ALostDiskInAPartitionSignsNoNumberAgain`.** In A the key has not signed the number, and three nodes are down. In B it has, and those three alone know of it. The empty disk and all peers in reach say the same.
Trusted nodes narrow it: two of them have each confirmed block, and a start asks all. But those two can be among the three. Only a guard, which is not on the lost disk, tells the runs apart.

**`AStartWaitsForLostBlocksThatAreBeingPublishedAgain`.** In A the producer publishes twenty new blocks, one a second, and a start must not wait for the end of that. In B it publishes the same bytes, which were once confirmed.
Every disk has been lost, those of trusted nodes too, so no node can name them.

**`AHomeWhoseNATFiltersByAddressDoesNotCountItself`.** In A the home has forwarded its port, and must count itself. In B it has not. They differ only for a datagram from a stranger, and a network in which all have met has none.
[Both answers were tried](bugs/address-filter-nat-counts-itself.md), and two readers have checked that argument. We looked for a mend again, and found only the one that failed there: not to count such a node, which left two of three cloud machines unready.
Trusted nodes are no strangers to it either. They do make it harmless to leave such a node out, but only while most of them are up.

**`AFalseAgeThatNoNodeCanDisproveMakesNoJoinerSkipALiveBlock`.** Every other node has been down for a window. In A the producer published the block at the start of that time, and it must expire, or a disk would have to hold two windows.
In B it has just published it, and lies. Trusted nodes were down like the rest, and have the same word to go by. A node that was up shortly before does not believe it (`AnOnlyHoldersFalseAgeMakesNoJoinerSkipALiveBlock`).

## Keys that leave

[Sealed keys](sealed-keys.md) has the rule. In every case the node either takes the block or names it.

### An open key and one accomplice

`OneAccompliceCannotExtendARemovedKey`, `OneAccompliceCannotAddASiblingOfARetiredKey`.

1. The key's node and its replicas are cut off, have not heard of the removal, and confirm a block. All but one replica die. That one comes back within the retention and offers the block. The node must take it.
2. A thief signs the same block at the same moment, and gives it to one node, which offers it then. The node should refuse it.

The header, its age and the peer's head are the same. The trusted nodes were on the node's side in both runs, and saw the same. What does tell the runs apart is the operator's knowledge that the key was stolen, and `sealed` carries that: `OneAccompliceCannotExtendASealedKey`.

### Holders that return after the seal

`ABlockWhoseHolderReturnsAfterTheSealSpreads`, `ARetiredKeysSiblingsThatTurnUpAfterTheGraceSpread`.

1. A block is confirmed behind a partition, and all its holders are stopped for a day. They return and offer it.
2. The same nodes are hostile. They stop for a day, and return with a block that a thief has signed a minute ago. They give it the age and downtime of the first run.

A node that takes the block in the first run takes a thief's on any day. With `trusted_confirmations = false`, no trusted node has seen the block in either run.
With it on, two of them have, and are among the holders. But one of those may have lost its disk, and then one trusted node offers the block: just as in the second run, if the hostile one of five is among the thief's.
So trusted nodes do not end the case. Taking the word of two, in place of most, would narrow it to those runs. That was not built, since two could then add blocks to any key that has left.

### A return that the node was never given

`ARunningNodeThatWasNeverToldOfAKeysReturnGetsItsBlocks`.

1. The key is listed again on all the node's peers, publishes, and is removed again.
2. It never returns. The node's peers are the thief's, and send what they send in the first run.

Trusted nodes end this: `ANodeThatWasNeverToldOfAKeysReturnGetsItsBlocksOnTheTrustedNodesWord`. The row stays for networks without them.

### A key that a joiner never listed

`AJoinerThatNeverListedADeletedKeyTakesItsBlocks`.

1. The key was a producer, and its line was deleted before the node joined.
2. The node's peers have made the key up, and call it a former producer.

If the node took the blocks, anybody with a few nodes could publish. Trusted nodes end this: `AJoinerTakesADeletedKeysBlocksOnTheTrustedNodesWord`. So does `former` in the file. The row stays for networks with neither.

## Readers

Trusted nodes end none: in each pair every peer is honest, and has the same to say in both runs.

### An old position after a lost branch

`AnOldPlaceGetsTheBlocksBesideALostBranchThatNothingShows`. [Old positions](old-positions.md) has the two runs. The crossing was known only to the reader and to the memory of a stream that has ended.

### A fork between a reader's anchors

`AForkBetweenAReadersAnchorsComesInTime`, `AForkBelowANodesCheckpointComesToAReaderWhoseBranchIsLost`. The reader stands at 80, and names blocks 32 and 48 but none between. The node holds 33 and 34, and no header from 35 to 80 is in its reach.
In one run those two are the reader's own, and the later blocks are behind a partition or not yet fetched. In the other they are news, and the reader's branch is lost.
The position differs only in hashes whose preimages the node lacks. The first run must not repeat the blocks and the second must hand them over in 10 s. A trusted node can be on either side of the partition.
Below a checkpoint, the second run's blocks look like those that another stream has fetched. There a node that is in reach of the headers could fetch them all to decide, which is what the checkpoint was meant to spare. So for that case this is a choice of cost, and no proof.
The note `blocks_held_back` names the blocks in both.

### Bounded positions

`RepeatsPushNoRealBranchOutOfAPosition`, `AnExpiredBlockInsideALongSideBranchDoesNotComeAgain`. A key can sign any number of versions, and a reader can take any subset of them. A position has a bounded size, so two readers with different subsets come to share all that a node without the linking headers can check.
One needs a block that the other has had, and the node sends it to both, marked. That shows that some bound exists, and not that these bounds are the best.
The attempts to [forget other branches first](expired-forks.md#a-position-full-of-repeats) failed, and [naming inner blocks](expired-forks.md#inner-blocks-of-a-side-branch) moved the second bound.

### A node's oldest absences

`AReaderFromAmongANodesOldestAbsencesGetsNoConflict`. Each long absence leaves a header that nothing links to the next. A node keeps 16, and a range for the rest. Two runs differ only in one merged header: in one it is the reader's own block, and in the other a sibling that the reader lacks.
The disks are equal, and the peers have pruned that number. Any bound on the headers allows such a pair. The node tells both readers, with `possible`.

### A sibling that only a minority has saved

`AConfirmedSiblingThatOnlyAMinorityHasSavedIsAGap`. Four of nine contacts say that an expired sibling was saved. In one run they are honest. In the other they lie about a signed header whose body never left its producer (`TestAMinorityMakesNoGapOfABlockThatNeverLeftItsProducer`).
The datagrams are the same. This is the exception to the sentence at the top: [trusted nodes end it](expired-forks.md#trusted-nodes-attest), so it holds only for a network that lists none. The reader gets a `conflict` in both runs.

## Peers, sites and records


### Ended by trusted nodes, and open without a list

| test that is expected to fail | with a list, this passes |
| --- | --- |
| `MostContactsCannotConfirmABlockThatTheyWithhold` | `MostContactsCannotConfirmABlockThatTheyWithholdFromTrustedNodes`, `ContactsAndOneTrustedNodeCannotConfirmABlockThatTheyWithhold` |
| `ARelayThatTheOperatorNamedCannotInventReceipts` | `NoRelayCanInventTheReceiptsOfTrustedNodes` |
| `EveryReplacementOfAKeyAtSixteenSitesIsHandedOver` | `EveryReplacementOfAKeyAtSixteenSitesIsHandedOverWhereTrustedNodesAreListed` |

**Receipts.** In one run a producer's contacts, or the nodes beyond its sentry, are three operators' machines. In the other one party runs the same program under three keys, and serves the block to nobody.
The producer gets the same bytes at the same times, since what is withheld is withheld from others. The first run must confirm, so the second does.
Only a key that the producer was given beforehand tells them apart, and that is the list. With it a sentry can still invent the third receipt, but two real copies exist.

**Sixteen sites.** A site is a node behind a sentry, cut off from all else. In one run it is the only place where the key signs, and the rest of the network is down. In the other, fifteen more such sites run.
The site hears the same in both. The first must be allowed its replacements, or an operator could not get past a block that its application rejects. So each site of the second is, and enough sites pass any cap.
Allowing fewer only raises the number of sites, and [a higher cap was measured](bugs/versions-beyond-48-are-omitted.md) and stalls streams.
With a list the sites share the further versions by the listed nodes that they reach. Each may still sign one first replacement, so it then takes about 190 sites.

### Not ended by trusted nodes

**Handshakes of a service.** `HundredsOfOriginsLeaveAHandshakeForAnother`. In one run 256 subnets each have an honest caller on a slow link, in the middle of its handshake. In the other one party has them, and will never finish.
The service has had the same packets. In the first run a newcomer must not end another's handshake, or under load none would finish, and memory bounds the places. So it is refused in the second too.
More places or a shorter timeout would move the number of subnets, and 128 that finish their handshakes [hold all connections](bugs/sixteen-subnets-shut-a-service.md) anyway.
The newcomer is a stranger whom no list names. It gets an error, so nothing is lost or wrong.

**Two nodes that are parted from thousands.** `TwoNodesThatArePartedFromALargeNetworkFindEachOther`. In one run the node's side of the partition has one other node, whose address it has never had. In the other it has a different one, or none.
The node hears nothing in any of them, and would have to dial a different address in each. Only [calling all 10,000](bugs/punchable-nodes-are-never-called.md) serves every run.
The listed nodes are on the far side. If the two belong together, `--trust` gives one the other's address: `TwoNodesThatArePartedFromALargeNetworkStayInTouchIfOneTrustsTheOther`.

**A lost version that no header names.** `ALostVersionThatNoHeaderNamesIsALostBlock`. A producer on an empty disk finds its block 4 and a standby's 1 to 3. Its own 2 and 3 are lost, and replaced.
In one run they descended from the block 1 that is held, and in the other from a lost one. [The runs differ](bugs/predecessors-below-two-lost-versions.md) only in a hash over bodies that nobody has. The first must confirm.
The lost blocks were signed while the producer was cut off, so no trusted node has seen them either. None of them was confirmed.

**A guard's rolled-back record.** `AGuardThatOpensARolledBackRecordSignsNoNumberAgain`. A machine is copied after block 1. In one run it stops there. In the other it signs block 2, and is restored from the copy.
[The guard then has the same bytes](bugs/guard-record-rolled-back.md), and is asked for the same header. It must sign in the first run.
A guard talks to nobody, so no list reaches it. Its node does ask the trusted nodes before it numbers a block, which helps only if block 2 has left the machine.

## Votes

Trusted nodes end none: they add no bytes to a link, and in each pair of runs they have the same to say.

### Votes that do not fit

Peers keep a vote for 20 s, since 5,000 a second of 1 KB are 5.6 MB a second. A path that carries a share *s* of the votes falls behind by 1 − *s* seconds in each, so it must lose some after 20 / (1 − *s*) seconds, whatever it does. A longer retention only moves that time.

| row and test | offered | carried |
| --- | --- | --- |
| Short of CPU, `ANodeThatVerifiesFewerVotesThanAreCastLosesNone` | 300 votes a second | 128. Of 6,000, at most 128 × 39 s = 4,992 can be verified before they are 19 s old. |
| Shared links, `SharedLinksThatAreSlowerThanTheVotesLoseNone` | 1,200 × 1,112 bytes = 10.7 Mbit/s | 2 Mbit/s |
| A slow downlink, `ADownlinkThatIsSlowerThanTheVotesLosesNone` | 100 × 216 bytes = 21.6 KB/s | 11 KB/s. In use, 5,000 votes of 1 KB take 47 Mbit/s and the blocks 4, of 50. |
| A fall to a hundredth, `AFallToAHundredthLosesNoVote` | 180 ms of the old uplink, which were accepted before the fall could be seen | That is 18 s of the new one, before any control traffic or second try. |
| A start with no CPU, `ANodeThatRestartsWithHardlyAnyCPULosesNoVotes` | a poll, a want and their answers | One turn in 10 s, so the votes are 30 s old. |

That shows that some loss cannot be avoided while such a load lasts. It does not show that ours is the least: the first test loses 4,438 where 1,008 must go, and the third 1,423 of 2,000. The first is [traced since](storm-roofline.md#a-node-that-verifies-only-a-part). The bursts of the second and third are short enough that a perfect protocol might just carry them.

The tests of the first, third and fifth rows fail in another way if readers are told of too few. For the others, `TestAQuietVoterThatIsCutOffCountsItsVotesAndRefusesMore` holds that votes which never left a running voter are told at other nodes.

### A voter that loses its power or disk

`VotesThatDieWithTheirVotersRecordAreCounted`. In one run a voter accepts ten votes, none leaves it, and it loses its disk. In the other it is asked for none, and loses its disk. Every node, its own next run too, has the same bytes in both, and should count ten in one and none in the other.
After a power loss the same holds, unless each cast waits for a sync. Even that could only give a count, and would put the disk in every vote's way.

What can be said is said. The next run after an unclean stop counts `votes_owed_unknown` and logs it. The caller sees its node die, and 202 meant only queued: `wait` is the answer that a peer holds the vote.
Other nodes could report `unknown` whenever any peer goes quiet, but in a large network that is always.

### A side that restarts before a partition heals

In one run the other side casts votes, and all who had them restart. In the other it casts none, and restarts. A node that heard its own side throughout has the same messages in both. One that heard nobody reports `unknown` in both.

### A replay or a new vote

`VotesSpreadAfterClocksAreSetBackPastAllFingerprintsIntoATimeWithNoFreeGeneration`. A node with bounded memory has forgotten which votes of some time and lap it delivered. In one run a vote of that time and lap is new, and in the other it is one of them.
Taking it repeats a vote, so the node refuses it and reports it: `TestVotesThatLookLikeReplaysAreTold`. A trusted node has forgotten as much.

### Two nodes with one key

`APeerKeepsASessionWithEachTwin`. A handshake with a known key from a new address is a second machine in one run, and the same node after a move in the other. Only time tells them apart, which is how the note `duplicate_key` comes about.
Peers [already keep up to eight such sessions](bugs/twins-shut-each-other-out.md) for votes, and any bound leaves a further twin out. So this is a bound and not a proof, and nothing more was tried. A twin that no peer answers reports `unknown`, and fails `/readyz`.
