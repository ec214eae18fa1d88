# Readers: runs that look the same

Each section names two runs that need different answers, and give the node the same evidence. A model wrote them, and a second reader has yet to check them.
Trusted nodes end none: in each pair every peer is honest, and has the same to say in both runs.

## An old position after a lost branch

`AnOldPlaceGetsTheBlocksBesideALostBranchThatNothingShows`. [Old positions](old-positions.md) has the two runs. The crossing was known only to the reader and to the memory of a stream that has ended.

## A fork between a reader's anchors

`AForkBetweenAReadersAnchorsComesInTime`, `AForkBelowANodesCheckpointComesToAReaderWhoseBranchIsLost`. The reader stands at 80, and names blocks 32 and 48 but none between. The node holds 33 and 34, and no header from 35 to 80 is in its reach.
In one run those two are the reader's own, and the later blocks are behind a partition or not yet fetched. In the other they are news, and the reader's branch is lost.
The position differs only in hashes whose preimages the node lacks. The first run must not repeat the blocks and the second must hand them over in 10 s. A trusted node can be on either side of the partition.
Below a checkpoint, the second run's blocks look like those that another stream has fetched. There a node that is in reach of the headers could fetch them all to decide, which is what the checkpoint was meant to spare. So for that case this is a choice of cost, and no proof.
The note `blocks_held_back` names the blocks in both.

## Bounded positions

`RepeatsPushNoRealBranchOutOfAPosition`, `AnExpiredBlockInsideALongSideBranchDoesNotComeAgain`. A key can sign any number of versions, and a reader can take any subset of them. A position has a bounded size, so two readers with different subsets come to share all that a node without the linking headers can check.
One needs a block that the other has had, and the node sends it to both, marked. That shows that some bound exists, and not that these bounds are the best.
The attempts to [forget other branches first](expired-forks.md#a-position-full-of-repeats) failed, and [naming inner blocks](expired-forks.md#inner-blocks-of-a-side-branch) moved the second bound.

## A node's oldest absences

`AReaderFromAmongANodesOldestAbsencesGetsNoConflict`. Each long absence leaves a header that nothing links to the next. A node keeps 16, and a range for the rest. Two runs differ only in one merged header: in one it is the reader's own block, and in the other a sibling that the reader lacks.
The disks are equal, and the peers have pruned that number. Any bound on the headers allows such a pair. The node tells both readers, with `possible`.

## A sibling that only a minority has saved

`AConfirmedSiblingThatOnlyAMinorityHasSavedIsAGap`. Four of nine contacts say that an expired sibling was saved. In one run they are honest. In the other they lie about a signed header whose body never left its producer (`TestAMinorityMakesNoGapOfABlockThatNeverLeftItsProducer`).
The datagrams are the same. This is the exception to the sentence at the top: [trusted nodes end it](expired-forks.md#trusted-nodes-attest), so it holds only for a network that lists none. The reader gets a `conflict` in both runs.
