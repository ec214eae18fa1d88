# A damaged block was skipped if its number had another version

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

Four bytes of a confirmed block rotted on a consumer's node, past the retention. A replacement had the same number. The stream passed over the block with no gap, and the consumer acknowledged beyond it. An archive in reach had it.

## Cause

A damaged block leaves the index, and streams wait at the hole. With another version there is no hole.

## Fix

Positions go on seeing such a block. So it is owed as any sibling is, and a consumer keeps it. A stream that comes to it has it fetched by its hash, and gives a gap if nobody supplies it. Judging by the records of expired forks was the smaller change, but those prove only the ends of branches.

## Test

`TestADamagedVersionIsWaitedFor`, `TestADamagedVersionThatNobodyHasIsAGap` and `TestAConsumerKeepsADamagedVersionThatItLacks`. All failed before, and the tester's three cases pass. The model of random trees had no peers, so it now supplies a lost version that a stream asks for. Its checks are unchanged.

## Cost

The producer's later blocks wait for that search. A reader that accepts the gap does not get the block if it turns up later.

## Two faults of the first fix

The lab's schedules failed with `false_gap`, 14 in 100, and the fix had been merged without them.

- A block whose file a start found missing had no lineage in memory. So it seemed owed to readers that had had it, and again after each gap: `TestAVersionWhoseFileHasGoneIsNotOwedToAReaderThatHadIt`.
- A block that was lost everywhere and then replaced ended streams with a gap, where the replacement is meant to let them go on. A replaced block that is still retained is now fetched as before, without holding a stream: `TestAReplacementGetsAStreamPastALostBlock`.
