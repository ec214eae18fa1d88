# A block that is signed again and arrives late looks like a fork

**Found by** a model, in CI's random schedule `9115x`, after changes to the dialer and to TCP had moved its timing.

**How it showed.** A reader stood at block 22, and its wiped node held 1 to 11. It got 9 to 12 again, with `possible` set and needless conflicts. Nothing was lost.

**Cause.** Blocks 12 to 22 were lost everywhere, and signed again with the same headers beyond a partition. A block that is published below a reader's position is taken for a fork 10 s after its publication, unless later blocks show otherwise.
The partition healed after 18 s, so that time was over when block 12 was saved, 4 ms before the others. The schedule's header switches play no part.

| option | result |
| --- | --- |
| Wait another 250 ms at each review. | The seed passes, which confirms the cause. It is no fix: the later blocks can take longer, and reviews would renew the wait. |
| Count the 10 s from the block's arrival. | Not built. A real fork would be told 10 s after a partition has healed and its blocks have come, which is beyond the promise. |
| **Wait while the node is fetching later blocks of the key.** | Built. Only blocks count that are being served, lie at or below the reader's position, and were published before those 10 s ended. So a fork that goes on cannot renew the wait, and the limits that retention sets still hold. |

**Test.** `TestResigned_BlockThatArrivesLateIsNoFork`, whose stream is now told what its node fetches, and `TestResigned_AForkIsToldOnceNoLaterBlockIsComing`. The seed `9115x` is no longer excused.

**Cost.** A real fork is told once those blocks are saved. A stream whose 10 s are over makes one more call into the node. Later blocks of which no peer has yet told the node cannot hold the verdict back.

## Two other schedules that moved with it

| seed | what it shows |
| --- | --- |
| `9754u` | All 14 nodes are on TCP at a publish, the last since 0.5 s. The producer sends each a copy, and the mean is 8.97 for 5. Before, it handed the block to one node. That is the known issue of relays on TCP. |
| `2034` | A start ends 69 ms late, where it had 21 ms to spare. A corrupt node has the only copies of some blocks, [as before](../slack-in-the-schedules.md). The test of its earlier bug now allows just that start's lateness, by under a second. No second reader has judged this yet. |

The seeds of the open causes `published-again` and `udp-lost` began to pass, though nothing had fixed those. The same faults with one more feature, such as `61000320fx` and `1027vrltu`, still show them, and joined their lists.
