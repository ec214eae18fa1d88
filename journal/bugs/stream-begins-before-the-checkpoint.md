# After a fork, a new stream began before its node's checkpoint

**Found by** a tester (a model), on real processes, in 5 runs of 5. `f7e2ce67` has it too.

## How it showed

A key had published 20 blocks and replaced the tenth. A new node started with a checkpoint after block 20.
A stream and a consumer without a place began after block 9, and got 10 to 20 as plain blocks. An application that had restored a snapshot would apply them twice.

## Cause

A node fetches the blocks from a retained fork on, though its checkpoint spared them. It does so by lowering the first number of its skip.
But only an empty range told a checkpoint's skip from one on peers' word, and streams begin before whatever has been fetched of the second kind. Fetching pending predecessors for a receipt had the same effect.

## Fix

The skip keeps the checkpoint's number, and streams begin no lower. A later skip within the window inherits it, and one that outruns the checkpoint takes it from there.

**Test.** `TestAStreamBeginsAtTheCheckpointThoughAForkHasEarlierBlocksFetched`, also after a restart. The tester's script passes.

## Siblings from before the checkpoint came unmarked

A second tester (a model) found that such a reader still got the fork's other version, without `possible`, though its snapshot might have it.
The node knows only its checkpoint's number and hash, so it cannot tell. The reader's position is now vague up to the checkpoint, and those siblings are marked.
`TestAStreamThatBeginsAtTheCheckpointMarksASiblingFromBeforeIt` fails without that. A new sibling of such a number is marked too.
The node forgets its checkpoint at a restart over an hour later. The siblings from before it then have under half an hour left, in which a reader that has yet to begin gets them unmarked.
That is by reading. One try in virtual time, with restarts after 65 minutes, found the blocks gone by then.

## Cost

A skip in `heads.log` has one more field, which earlier releases ignore. A skip that they wrote lacks it, so a node that is upgraded within an hour of its checkpoint behaves as before. So does one that goes back and is upgraded again, as the second tester showed.

A start now restores the field if the node is still given that checkpoint, and its base is exactly there (`TestAStreamBeginsAtTheCheckpointThoughAnEarlierReleaseHasWrittenItsSkip`).
Without the setting the folder looks like that of a node which skipped those blocks on its peers' word, and whose readers are owed them.
