# A reader got a gap for a damaged block that it had had

**Found by** CI, in seed 200 of both delivery schedules, once the timing of starts had moved.

**How it showed.** A reader had had both versions of block 1, and stood at 26. Its node came back on an old disk with blocks 1 to 8, when 1 to 24 had expired elsewhere. One version of 1 was then damaged, and the stream ended with a gap for it.

**Cause.** Across the hole no headers link the position to the fork, so a contested version is owed, with `possible` set. Since `b911a330` a damaged version that is owed is sought, and is a gap if nobody has it.
The seed fails alike without [the later rule for accepted gaps](accepted-gap-hides-later-damage.md).

**Fix.** A position that takes a sibling names the taken versions of that number among what it has had, while half of those 16 places are spare. A stream waits for no damaged block that is named there, unless it may have come as `rejected`.
To pass over every unproven damaged block, as `dfdd41a6` did, would lose it with no gap for a reader that has missed it.

**Cost.** A forked key's position grows by up to 32 bytes. `dfdd41a6` keeps those names, and reads them rightly.

**Test.** `TestDamagedVersion_ThatTheReaderHasHadIsNoGap` was marked. The seed passes with no excuse.

## What is left

From a key's fifth fork on the gap can still come (`TestDamagedVersion_ThatAFullPositionHasHadIsNoGap`). Between two anchors only the missing headers say whether a held block is the reader's ancestor, or the start of a branch that it never saw.
The node's disk looks the same in both runs, so the position would have to name every forked number that it has passed.

Delivery schedule 228 meets it too, since a change to receipts moved its timing. A reader had block 7, which was then damaged on its producer before it spread, and the key forked nine times. Back at that node, the reader gets a gap for it.
The earlier rule for full positions does not spare it either. The seed has left the sweep for a marked test, which fails once the gap has gone.
