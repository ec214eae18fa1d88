# A node waits in silence for a body that its peers have passed

**Found by** a tester, a model, on real nodes. **Fixed.**

Eleven nodes rejected block 2 and [passed it](../passed-blocks.md). The producer and the three replicas were then killed, and a node without a judge started.
It was ready, had no note, and its stream stood at block 1 for the two minutes until a holder returned, while every peer had delivered block 3.
It got no gap, and had the body within a second of that return.

`behind` leaves out a number whose body has been sought in vain, so that a lost body cannot keep nodes unready, and nothing took its place.
The status now has the note `body_missing`, which names the block, and the alert on notes includes it. A read of a body that the node itself has passed holds up no stream, and gives no note.

The test is `TheStatusNamesABlockOfWhichPeersHaveOnlyTheHeader`. It checks each second for two minutes, since a need lapses unless it is renewed.
