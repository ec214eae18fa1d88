# A seal that no list had overruled the end that all named

**Found by** a tester (a model), with the acceptance script `ghost-seal-ignores-a-named-end`. It came with the fix of [the withdrawn seal](withdrawn-seal-opens-a-key.md), and was in no release.

**How it showed.** Every file replaced a sealed end, a thief's block 7, with the true end 5 and no `sealed`, or with a seal that names no end. A new node still delivered the thief's 6 and 7.
After a seal with no end, it got none of the five true blocks.

**Cause.** The trusted nodes stated the ends that they had kept unless their lists had a sealed end. The agreed entry, being sealed, then overruled each node's own, and so kept itself alive.

**Fix.** Any entry in a trusted node's own lists comes before the kept ends. And a seal that names no end takes the earlier ends back, on every node. Only a key with no entry at all keeps its last ends.
That narrows the decision "it keeps its last named ends until others are named": an operator must be able to take back a wrong end before the right one is known.

**Cost.** If a seal in the members has overruled an unsealed end in the file, and is withdrawn, the file's end counts again. It does so without trusted nodes too, and in `dfdd41a6`.
The core sees only the joined lists, so it cannot tell that end from a new one.

**Test.** `TestSealsWrongEndCanBeReplaced`, and a step of `TestASealKeepsItsEndsUntilItsKeyIsAProducer`.
