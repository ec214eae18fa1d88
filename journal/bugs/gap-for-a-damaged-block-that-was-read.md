# A reader gets a gap for a damaged block that it has had (open)

**Found by** CI, in seed 200 of both delivery schedules, once the timing of starts had moved.

**How it showed.** A reader had had both versions of block 1, and stood at 26. Its node came back on an old disk with blocks 1 to 8, when 1 to 24 had expired elsewhere. One version of 1 was then damaged, and the stream ended with a gap for it.

**Cause.** Across the hole no headers link the position to the fork, so a contested version is owed, with `possible` set. Since `b911a330` a damaged version that is owed is sought, and is a gap if nobody has it.
The seed fails alike without [the later rule for accepted gaps](accepted-gap-hides-later-damage.md).

**Why it stays.** The node cannot tell this reader from one that has missed the version. To pass over such a block, as `dfdd41a6` did, would lose it for that one with no gap. A fix needs positions that remember more.

**Test.** `TestDamagedVersion_ThatTheReaderHasHadIsNoGap` is marked. The seed is in `openDeliveries`: it may fail with this one message, and is then skipped from that point on.
