# A reader from an early release gets an archive's old blocks, hours after its upgrade

**Found by** an independent tester, a model, on real processes. **Open.**

A reader of `92772d5` took its one repeat of the retained blocks. Five hours later it moved to an archive, and got the 300 blocks from before its start, marked `possible`.

Such a position does not say where its reader began or which versions it took, and [its claim](../claims.md) never ends.

[Ending the claim with the reader's next block](../alternatives/end-an-old-claim.patch) stopped the repeats. But a reader that had crossed from a lost branch then never got the three confirmed blocks in its place,
which the archive still had (`TestAnOldReaderThatHadCrossedFromALostBranchGetsTheOtherFromAnArchive`). Two older tests lost blocks too.
The two readers have one position, byte for byte, so no rule serves both. A marked repeat is the lesser bug.

`TestAnOldReaderThatHasHadItsRepeatsGetsNoArchiveLater` is expected to fail.

A second reader (a model) could not break this proof. The lost branch leaves no trace on the archive, so to hand over only contested blocks would miss the three too.
