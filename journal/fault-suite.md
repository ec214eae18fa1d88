# What the random fault schedules found

All runs are simulated. docs/fault-suite.md says what a seed draws.

## Small blocks

The first 200 seeds gave 80 failures, nearly all in the lab and not the node:

- The simulated application read the store between a sync and the moment that the record heard of it.
- A block that a full disk kept from being published was timed from the first refused call.
- Bit rot in a block that nobody read was expected to heal. The promise is "found on read", so a schedule
  now reads those nodes' blocks once the faults are over.

Four readings of the checker were also impossible to meet; they are in checker.md. With the lab's faults out of the way,
2,000 seeds had 39 failures: those readings, and these faults of the node:

| seeds | fault | fix |
| --- | --- | --- |
| 225, 250 | A peer that had altered bytes was shunned for 10 minutes, also when it was the only holder. | It is the last resort. The hash protects the node anyway. |
| 1621 | After a full disk, a batch of 40 blocks was retried with several slow syncs each: 20 s. | A failing disk is tried with one block. |
| 317, 1259, 1452 | Two nodes of a tiny network never met, and were alone when the bootstrap nodes died. | The overlay meshes small networks. |
| 311, 541 | A producer signed numbers again above a hole. | See confirmation.md. |

A later run of the same seeds, after other changes had shifted their timing, found two more:

| seeds | fault | fix |
| --- | --- | --- |
| 1500 | With one block lost everywhere, digests did not cover the blocks above it, so a second hole was never filled. | The digest counts them. |
| 1554 | After a pause the uplink was rated at 0.2 Mbit/s for a moment. What it sent then blocked it for 13 s, at any rate. | The wait shrinks when the rate is corrected. |

## Full-size blocks

With 2,000 small seeds clean I expected little more. 95 of the first 800 full-size seeds failed, almost all by
lateness, and most with beta 1 or a producer on 20 Mbit/s. Small blocks had hidden every weakness in throughput.

| fix | of the 95, still failing |
| --- | --- |
| Keep the shreds that the push brought, and bear reordering and random loss. | 22 |
| Send no stripes to a delegate that has been silent for a second. Serve a scarce block beside pushes. Ask again a peer that lacked a block. | 11 |
| Hold a burst of publishes to the uplink, and let a scarce block use all of it. | 3 |

Runs are chaotic, so each later change moved a few seeds in and out. One that came in, 458, was a real
fault: after a wrong hash the one chosen source hit its ration, and the block was begun again from nothing.

Seeds 593, 669 and 789 still fail, with a block after 10.06 to 11.65 s. In each, a 20 Mbit/s producer is the only
holder of a block while its uplink is full of pushes, beside which repair gets a fifth. Giving repair the same
weight as pushes passed all three and left larkspur's p95 at 300 nodes as it was (0.398 s against 0.399 s). It
gives up the order of the scheduler's classes, and was not adopted with this work.

Of 400 fresh full-size seeds (801 to 1200), two failed, both with beta 1 and by lateness: 840 (12.0 s) and 914
(17.2 s). They have not been examined.

After the two fixes for 1500 and 1554, 669, 840 and 914 passed, which may be luck of timing. 593 took 11.6 s and 789
26 s. Of the 2,000 small seeds one failed: 1738, with a block after 10.04 s. Its cause is not known.
