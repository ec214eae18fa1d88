# Pushes that their relays had held back were topped up

**Found by** [measuring what the fixes cost](../cost-of-the-fixes.md), and traced by a developer (a model).

**How it showed.** `larkspur` uploaded 9% more than on `f7e2ce67` among 200 real nodes, and 4% more in the simulator.

**Cause.** A fast relay [holds back its last hop](cut-off-relays-break-the-mean.md) until enough others have shown themselves. On a sound network that delays about 50,000 leaves of such a run.
But the wait for a push still counted from the first of its last stripes, which a small relay sends at once. So nodes took held stripes for lost ones, and topped up.

**Fix.** A node sees the same relays as its neighbours do. Its wait counts at the earliest from when it has seen enough.

Simulated, 200 nodes, seeds 9201 to 9204:

| | upload, block sizes | top-ups a run | median, s | p95, s |
| --- | --- | --- | --- | --- |
| `f7e2ce67` | 1.30 | 127 | 0.293 | 0.406 |
| before | 1.36 | 197 | 0.317 | 0.414 |
| no holding back, which breaks the mean in a partition | 1.29 | 80 | 0.295 | 0.405 |
| any relay that was heard counts as shown | 1.34 | 165 | 0.311 | 0.411 |
| **the wait counts from the end of the hold** | 1.29 | 100 | 0.323 | 0.415 |

**Test.** `TestAPushThatItsRelaysHeldBackIsNotToppedUp`.

**Cost.** 6 ms of the median. The hold's own 24 ms stay: nothing tells a relay of a partition any sooner.
