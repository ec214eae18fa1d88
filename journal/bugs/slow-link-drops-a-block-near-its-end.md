# A slow link left a block four fifths done, for one that could have waited

**Found by** random schedules: 63256f and 99300677f, which had passed only by timing.

**How it showed.** On about 2.5 Mbit/s, a block just missed its 10 s with a fifth to go. The next block took the link for 5 s, so the first came after 13 to 15.5 s.

**Cause.** A late block went before one that could be in time only if it lacked at most a sixth, however much time the other had.

**Fix.** The late block that is nearest to its end also goes first if it is half here, and every block that is in time can spare that long.

**Test.** `TestALateBlockThatIsHalfHereMakesWayOnlyForOneThatNeedsTheTime`.

**Result.** 63256f passed, and the other block came after 10.6 s. Of 400 fresh schedules with a downlink that is slower than the chain, five had a late block before and five after.
So this shortens such waits, and does not end them.

**Cost.** On such a link a live block can take longer, within its 10 s.
