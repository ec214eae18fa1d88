# A sealed end that no peer had hid the history

**Found by** a tester (a model), with the acceptance scripts `seal-at-a-rejected-block-hides-the-history` and `sealed-end-that-never-spread-hides-the-history`.

**How it showed.** A new node was ready with none of 20 confirmed blocks, and gave no gap.

**Cause.** The way down began only at the end's own header, which had been rejected or had never left its node. Streams search only below the base, so nothing gave a gap either.

**Fix.** A name's lineage proves its parent. A named end's header is kept whatever the verdict, also from the memory of rejected headers. Streams may search for any number below a sealed end, so what cannot be proven is one gap, and the note names the missing end. Taking the ends that most trusted nodes hold was not built: those may be a thief's.

**Cost.** Readers get a `rejected` event for such an end. A node without a judge may then seek its body. An end whose number is mistyped upwards gives readers a gap, where there was only a note.

**Test.** `TestSealAtAnUnspreadBlockProvesItsParent`, `TestSealKeepsTheHeaderOfARejectedEnd` and `TestSealAboveUnspreadBlocksGivesOneGap`. `TestARightEndAboveARejectedBlockIsNotCalledWrong` now wants the end's header where it wanted the note `block_rejected`.
