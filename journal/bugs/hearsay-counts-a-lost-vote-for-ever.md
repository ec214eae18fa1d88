# One vote that came late is reported as lost, again and again, by every node

**Found by** a tester, a model, on real nodes. **Fixed.**

Seven nodes were split for 8 s and lost no vote. From 20 s later every stream got a `missed` of one or two votes about each second, for as long as the run lasted.
It showed in 3 of the first 28 runs, and in all three when they were run again. The tester's own check let it pass, since the counts were estimates: it was seen in the totals.

A node with few peers asks them for hearsay: what they had, plus what they have counted as lost. A vote could be in both. A tally showed it as lost, a relay's copy came too late and took
that loss's place, and then the vote was [fetched](../votes-sought.md) after all. The node's hearsay was now one above the votes that it knew of. Its peers counted one more loss and told it so,
which raised its own count by one, and so its hearsay.

Hearsay is now at most the votes that the node knows of, which a peer's count raises only to that count. So no slip in the books can feed on itself.
Taking the fetched vote off the count instead would have mended this one order of events, and left the loop for the next.

Our first guess was that late votes outran the census's rows. Sixty drawn partitions in virtual time did not show the fault. A log of each change of the counts on real nodes did.
The test is `AVoteThatIsCountedThenDroppedThenFetchedIsLostNowhere`: before the fix, each of four nodes reported 59 or 60 losses in two minutes.
