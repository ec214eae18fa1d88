# A reader from an early release gets an archive's old blocks, hours after its upgrade

**Found by** an independent tester, a model, on real processes. **Open:** no fix has been tried.

A reader of `92772d5` took its one repeat of the retained blocks. Five hours later it moved to an archive, and got the 300 blocks from before its start, marked `possible`.

Such a position does not say where its reader began or which versions it took, and [its claim](../claims.md) never ends. The claim could end once a node has pruned past it. But a reader that had crossed from a lost branch would then miss what its consumer on another node still keeps. The two readers have one position, and a marked repeat ranks above a loss, so that was not built.

`TestAnOldReaderThatHasHadItsRepeatsGetsNoArchiveLater` is expected to fail.
