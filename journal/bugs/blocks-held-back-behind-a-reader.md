# Confirmed blocks behind a reader wait for 15 minutes, or for good

**Found by** random schedules, and by an independent tester (a model) who read the stated limits. **Open.**

## How it shows

A reader has taken over eight blocks of a branch that is then lost everywhere. Its key has others confirmed in their place, and falls idle below the reader's number. Those come after 15 minutes.
They do not come at all while the key stays there if they lie before the reader's start.

## Why no rule ends it

Take a node with blocks up to 34, and a reader at 80 whose nearest anchors are 32 and 64. In one run the reader took other versions from 33 on, and their only holder is dead.
In the other the key never forked, and the node is cut off from the holders of 35 to 80. The node has the same blocks, and the same silence from its peers.
The positions differ only in hashes over bodies that it lacks. So whenever it hands over 33 and 34 in the first run, it repeats them in the second, which any partition causes.

A position that named all of a key's 4,096 pending numbers would tell the runs apart. It would take 16 KB, and a lineage has 96 bytes.

## Fixes that failed

Each passed the test of its bug, and repeated blocks of a key that never forked.

| fix | the bug's test, expected to fail | what it broke |
| --- | --- | --- |
| [Hand them over after 10 s](../alternatives/hand-over-after-ten-seconds.patch) | `TestAForkBetweenAReadersAnchorsComesInTime` | A node that is catching up repeats its history from block 1 (`TestANodeThatKeepsCatchingUpRepeatsNothing`). |
| [Hand over what was fetched below a checkpoint, after the usual wait](../alternatives/hand-over-what-others-fetched.patch) | `TestAForkBelowANodesCheckpointComesToAReaderWhoseBranchIsLost` | What one slow stream reads comes again to all others (`TestWhatASlowStreamReadsBelowACheckpointIsNotRepeatedToTheOthers`). |

Before the reader's start the second run is worse still: it would get the history that it chose to do without.

A second reader (a model) found that the proof stands for a partition, but both patches failed with none. So we tried to [seek the missing headers](../alternatives/hand-over-after-a-search.patch), and hand the blocks over once the search would give a gap.
Among five simulated nodes the fork's two blocks then came after 11 s. But when a key that never forked was merely cut off, its reader got 2 or 12 blocks again after 13 s, each with a `conflict`.
Any short partition would so give wrong answers, to spare a rare fork a delay, and we left it out. That patch also gives other readers a false gap, which findings of its own would end.

## Below a checkpoint

A node whose checkpoint was the key's last block held nothing to hand over. Its reader got only a `possible` conflict, though every peer had the eight confirmed blocks.
The node now fetches that last block for a reader far above it, and holds it back like any other. A reader that takes it has its parents fetched, down to one that an anchor names.
What a slow stream reads still comes to no other, since only that one block counts.

`TestAReaderWhoseBranchIsLostGetsTheOtherFromBelowItsNodesCheckpoint` failed without it, and `TestAReaderFarAboveItsNodesCheckpointGetsNoRepeats` guards the other side.
It costs the fetch of one block. If such a node stays ready and cut off from the reader's blocks for 15 minutes, it now repeats those above the anchor, marked, as a node without a checkpoint does.

## Below a lost block

A second reader (a model) rebuilt the open case among five simulated nodes. The reader followed the other branch down from its end, came to a block that no peer had, and stopped there with no event.
The blocks below were not even fetched, so no note named them. But by then the reader's own position shows the fork, which the twin scene of a slow stream never does.

| option | result |
| --- | --- |
| Fetch from every held-back block up to the reader's next anchor | Not built. One read of block 1 would fetch 2,047 more for a reader at 3,700, of a key that never forked. |
| Hand over what lies below any hole that a search gave up on | Not built. It repeats blocks of a key that never forked, and still needs another stream to fetch them. |
| **Where the reader has crossed and that parent is not found, fetch by number from its next anchor up, and wait as usual** | Six scenes lost 53 confirmed blocks, and now lose none and repeat none. A key that never forked costs nothing. |

The tests are `TestAForkBelowACheckpointAndALostBlockComesToAReaderWhoseBranchIsLost` and `TestALostBlockBelowACheckpointRepeatsNothingOfAKeyThatNeverForked`.

## When the key's last block is lost too

Such a reader never crosses. Its node now fetches the blocks above all that it holds back below a checkpoint, up to the reader's next anchor. If they come, their headers decide.
If a search finds none up to the checkpoint, and the node holds no later one, the blocks wait as usual and then come, marked.

`TestAForkBelowANodesCheckpointComesToAReaderWhoseBranchIsLost` failed before. It had no peers, so it now answers the search. Its twin, in which the key never forked, runs with peers that are silent and with peers that supply the blocks.
A first version handed the blocks over below any hole that a search gave up on, and repeated 7 blocks in `TestALostBlockBelowACheckpointRepeatsNothingOfAKeyThatNeverForked`.

It costs what the first option above does: one read of an unexpired block below the checkpoint can fetch up to half of the numbers between it and an open stream's reader. A loss outweighs that.
What is left is the blocks from before a reader's start (`TestAForkBeforeAReadersStartComesThoughALostBlockLiesBetween`).
