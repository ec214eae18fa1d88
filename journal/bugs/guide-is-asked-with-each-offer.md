# A holder of a thief's block was asked for a missing end with each offer

**Found by** theft schedule 29, after other changes had moved its timing. A developer (a model) traced it.

**How it showed.** No node had a seal's end, and readers kept searching for a lost block of which two nodes offered a thief's version. A sealed node sent about 30 Lists in 20 s, for over a minute. Nothing was lost.

**Cause.** Each offer of an unnamed block had its peer asked for the way down again, 300 ms after the last question.

**Fix.** A peer that has had its 10 s is asked the same question only once in 10 s, unless the walk has changed.

A first attempt let a pursued peer rest after one empty answer. It changed nothing, since those Lists were not the pursuer's.

**Cost.** Such a peer that gets a missing header is asked for it up to 10 s later.

**Test.** `TestSeal_AGuideIsNotAskedTheSameWithEachOffer` runs that schedule, and failed before.
