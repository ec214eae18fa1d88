# A node misjudged whether a closed history fitted

**Found by** independent testers (models), on real processes.

A joiner with 100 MiB stopped at 50 of the 60 MiB that it was owed, because its peers also held expired blocks, or blocks past the retired end. Another filled up with a history that could not fit, because its peers' rooms were so large that their parts said nothing. Mixed block sizes did both among peers of `f7e2ce67`.

The size of a history was a guess, from the peers' parts or from the blocks already held.

**Fix.** The node lists the headers that it lacks, 48 in each round trip, and adds up their sizes. It stops at the first block that it is not owed, or once the sum passes its room. A start waits while that advances.

**Failed attempt.** The first version listed from the peers' bases. Listed headers are also fetched, so a joiner took expired blocks.

**Tests.** `TestAJoinerMeasuresOnlyTheBlocksInsideTheWindow`, `TestManySmallBlocksKeepOutNoLargeOnesOfAHistoryThatFits`, `TestManySmallBlocksLetInNoHistoryThatCannotFit`, `TestUnconfirmedLateBlocksKeepOutNoneFromBeforeTheRemoval`.

**Cost.** After a change of producers, each header that is caught up is listed and checked once more. Other keys pay nothing.
