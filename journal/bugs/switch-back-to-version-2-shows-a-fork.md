# A switch back to header version 2 looked like a fork

**Found by** the 15th random schedule that had header switches, trusted nodes, firewalls, votes and streamed blocks together: `502000014vrlstxu`. A model traced and fixed it.

**How it showed.** A reader stood at block 54 of a key that never forked. Its node came back with an old disk that held 1 to 13, and saved 33 first.
The reader then got 16 blocks again, each with a `conflict` and with `possible` set.

**Cause.** Block 32 had version 3, and 33 version 2. The position's anchor for 32 is 4 bytes of a salted hash of the long lineage. A child of version 2 has only the short lineage,
so it cannot give that name, and the node took that for a contradiction. The ends of branches have a second half for just this case. Anchors do not.

**The same mistake elsewhere.** The test of whether a consumer is astray read only the first half of the position's end. So a true position counted as astray if the node held only its child of version 2.

| option | result |
| --- | --- |
| Such a child neither bears an anchor out nor contradicts it (kept). | Of 41 places for the switch, none repeats a block. Two did, with 14 and 1 repeats. |
| The test for consumers reads both halves (kept). | It is exact in both directions. With the first change alone, it would have trusted a position of another branch with the same last body. |
| A second half for each anchor. | Not built. It lengthens every salted position by 40 to 80 bytes, and changes its text. |

**Cost.** While a network is back on version 2, a real fork below a hole is no longer shown by an anchor's child alone. Its blocks are held back until the anchor's own number is held, as they are when the node lacks that child too.

**Tests.** `TestAHoleBelowASwitchBackToHeaderVersion2IsNoFork`, `TestAForkThatOnlyASaltedNameCouldShowComesWithItsHeaders`, `TestAChildOfVersion2SettlesWhetherASaltedMarkIsAstray`, and the seed.
