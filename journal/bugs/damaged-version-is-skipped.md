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

The producer's later blocks wait for that search. A reader that has accepted the gap is not held or told again for damaged versions up to that number.

## Faults of the first fix

The lab's schedules failed with `false_gap`, 14 in 100, and the fix had been merged without them.

- A block whose file a start found missing had no lineage in memory. So it seemed owed to readers that had had it, and again after each gap: `TestAVersionWhoseFileHasGoneIsNotOwedToAReaderThatHadIt`.
- A block that was lost everywhere and then replaced ended streams with a gap, where the replacement is meant to let them go on. A replaced block that is still retained is now fetched as before, without holding a stream: `TestAReplacementGetsAStreamPastALostBlock`.

A tester then found three more, on real nodes. Its scripts now pass.

- The gap's position counted the block as had, so a reader that accepted it never got the block, even when its node had it again. The position now forgoes it, as it does an expired sibling, and such a block comes as `possible`: `TestADamagedVersionThatNobodyHasIsAGap`.
- Any replacement at the number let a stream pass a damaged block, even a later replacement. Only one that ranks as high does now: `TestADamagedReplacementIsWaitedForBesideAnEarlierOne`.
- The gap came after 2.5 s of silence, though every peer had the block. The search is now that for a hole: `TestVersionGap_SilenceIsNoAnswer`.
