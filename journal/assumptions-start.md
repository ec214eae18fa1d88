# Starts: runs that look the same

Each section names two runs that need different answers, and give the node the same disk and the same datagrams. A model wrote them, and a second reader has yet to check them.
Most rest on one fact: **a dead node and a cut-off one look alike.**

## What trusted nodes end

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

## What they do not end

A node must start with all trusted nodes down. So wherever they are merely out of reach, it does what it would do without them.

**`NoNodeBecomesReadyOnOneSideOfAnEvenSplit`.** In A, five of ten have died, with any trusted nodes among them, and a restart must succeed. In B they are cut off and go on. The other five send the same in both.
To refuse both was built once, and [withdrawn](bugs/half-die-and-no-restart-is-ready.md).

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
