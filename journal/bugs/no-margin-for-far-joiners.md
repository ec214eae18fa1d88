# A node whose backlog takes its link about 10 s gets the last blocks late (open)

**Found by** the tester of late blocks (a model), in random schedules of the simulator.

## How it showed

In `far-joiners` at 500 nodes, seed 71, one block takes 10.2 s. In `long-partition` at 1,200 nodes, seed 1, a DSL joiner gets 15 blocks just after 10 s. With blocks of 2.4 MB at 200 nodes, a DSL node is over 12 s late in one seed of three.

## Cause

A node must have its backlog in 10 s, or else fetch it at 70% of its link's rate. At a round trip of 0.5 s it needs 2 s before its first request, 1.6 s to speed up and 1 s for the last shreds. In between it gets about 80% of the link.

## Fix

None.

## Test

`TestFarJoinersWithABacklogOfUnderTenSecondsGetItInTime`, which is marked as a known bug.

## Other options, and wrong guesses

I scaled the first window with the round trip, up to six times. Three of four joiners or more were still late, by up to 1.6 s. The finder asked two holders for the last 16 shreds, which gained a quarter of a second.

## Cost

None.

## A second attempt

I scaled the first window with the round trip again, and measured three seeds. The last block came after 11.7 s on average, in place of 13.7 s, but every seed still failed, and the run's mean upload rose by a fifth. I took it out.

Little room is left. The first shred comes after four round trips, or 2.2 s, and the link carries about 7 MB a second. So a backlog of 53 MB takes 9.8 s with no time for speeding up, and none for a lost shred, which costs 0.55 s.
It is owed in 10 s. A fix needs fewer round trips before the first request, and the last shreds sent twice.

## A third attempt, which stays in

From a round trip of 300 ms, a peer's first window is half of what the path has room for. `TestAFarHolderIsAskedForAsMuchAsThePathHoldsAtOnce` shows it.
Over four seeds of four joiners, the last block comes after 11.1 s on average in place of 13.7 s, and 109 blocks are late in place of 278.
The joiner with 25 blocks is now in time in each seed. Those with 29, 32 and 35 take 10.2 to 13.2 s, so **the bug is still open**.

The rise of the run's mean in the second attempt misled: that mean is over the nodes that sent anything. Over all nodes, upload rises from 1.42 to 1.45 block sizes.
Not yielding to pushes on long paths, and probing at 1.3 times the arrivals in place of 3, gained nothing. Widening the first window on every path made slow links late more often (18 of 1,000 against 12).

## A fourth attempt, and the sum

With [a shorter tail](last-shreds-take-many-round-trips.md), the test's joiners lose 4.1 s of their links in place of 4.5 s. Those with 29 blocks or more are still late, by 0.4 to 3.2 s.

Every backlog is in time only if the link [idles for under 2.4 s](catch-up-idles-after-a-partition.md#what-must-hold). The handshake, the heads, the headers and the first Pull take four round trips,
and the last lost shred a fifth. That is 2.75 s here. So beyond a round trip of 0.48 s, no pacing can help: only a protocol with fewer steps.
