# The only holder of a backlog sent the same stripes again and again (partly open)

**Found by** random schedules (171100098f, 3094f and others). A developer (a model) traced them by the holder's messages.

**How it showed.** A producer on 20 Mbit/s came back from a partition with four blocks that nobody else had. They need 2.6 s of its uplink, and took 12.

**Causes.**

- Its catch-up had a fifth of what spare stripes left, so 70% of the uplink went to three copies of each new block.
- Over half of its answers were of shreds that it had sent before. It [sends new stripes first](../../docs/protocol/pull.md#blocks-that-have-not-spread), but did so only once its queue held 200 ms, and polled only at 400. The askers' windows keep it at 40.

**Fix.** Both begin once answers to other askers take 20 ms. Answers for a block that has not spread leave as repair.

Mean time until all have five such blocks, over 27 simulated networks of 5, 12 and 30 nodes. A third have a slow member, and a third lose 6% each way.

| | s |
| --- | --- |
| before | 12.7 |
| first copies from 20 ms, and only those as repair | 8.6 |
| and from any queue at all | 8.4 |
| or with gaps mended for only three askers | 8.4 |
| or with blocks that have spread refused meanwhile | 8.5 |
| **first copies from 20 ms, and all answers for such a block as repair** | 8.3 |

Among 30 nodes without loss it fell from 13.5 to 7.1 s. The three rows in the middle are within chance, so I left them out.

**A wrong first try.** Counting the answers to all askers made eight joiners behind hard NAT take 61 s in place of 52. They cannot swap stripes, so refusals only idled the holder.

**Test.** `TestTheOnlyHolderOfABacklogSendsFirstWhatNobodyHas`.

**Cost.** Meanwhile that holder's new blocks take about 0.1 s longer.

**Still open.** Under 6% loss each way the same backlog takes 8 to 12.5 s, from 12 to 19. An Offer does not show the gaps in a stripe, so each asker takes its own from the holder: 30 askers that lose 12% need 3.6 copies.
