# Unsaved blocks shut out a consumer's next block

**Found by** a tester (a model), with the acceptance script `unsaved-blocks-shut-out-a-consumers-next-block`.

**How it showed.** A store had kept half of its room for a deferred block. Once the judge accepted that, the node never asked for it.

**Cause.** A fetched block counts as load until it is saved. The later ones that the store refused filled the producer's share of the lane.

**Fix.** After each failed save, the blocks that streams need next are opened beyond that share, if the store has room for them and none before them has been refused.

**Cost.** At worst twice the memory of a lane. A disk that is simply full adds none.

**Test.** `TestSaver_UnsavedBlocksLeaveAPlaceForTheNext`.
