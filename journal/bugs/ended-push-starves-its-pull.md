# A push that had ended kept the downlink from its own pull

**Found by** CI, as seed 4 of `TestLargeStreamedBlocksDoNotMakeAPlainOneLate`. It was in no release. A developer (a model) traced it, and all figures are simulated.

## How it showed

Among streamed blocks of 12 MB, a node on DSL had one after 11.2 s. It sent no Pull for the first 9.4 s.

## Cause

Beside a wide push [the pull has no share](../wide-catch-up.md#after-the-push-became-faster) of a full link. Any block with an assembly that had not been asked for counted as being pushed.
A trace of the pace showed this one with 0.01 of its 12 MB, and no new shred for 9 s. So it counted as a wide push, which left no room for the first request, which alone would have ended that. The hints of later blocks kept the link full.

Two things made it worse. A block counted with its whole size, even if hints had brought all but a few shreds. And a node asks relays to hold hints back only for a block of which an eighth has come, which takes 2.4 s at a tenth of this link.

The [earlier guess](../seeds-that-moved.md#a-pull-that-waits-for-streamed-blocks) was that hints count as wide pushes. They do not: each has 1.2 MB.

## Options

The slowest arrival in seconds, in `streamed` with blocks of 12 MB. The [switches](../alternatives/ended-push-switches.patch) are kept.

| | 300 nodes, seed 4 | 70 nodes, seeds 1 to 6 | their mean |
| --- | --- | --- | --- |
| before | 11.2 | 5.9, 5.1, 5.5, 7.9, 5.9, 4.9 | 5.8 |
| `a`: a push has ended after 1 s without a shred | 5.0 | 5.4, 4.4, 5.9, 6.9, 5.5, 4.6 | 5.4 |
| `e`: it has ended when the push expects no more | 5.2 | 5.0, 4.9, 4.3, 7.7, 4.5, 4.6 | 5.2 |
| `b`: hints are held back from a block's first answer on | 7.1 | 5.9, 4.6, 5.5, 7.6, 5.1, 4.6 | 5.5 |
| `a`, and `m`: a block counts with the shreds that it misses | | 3.5, 7.5, 5.4, 5.2, 4.9, 5.6 | 5.3 |
| `amb` | 5.6 | 3.5, 6.1, 5.4, 5.2, 4.9, 5.7 | 5.1 |
| `eb` | | 4.7, 4.9, 4.3, 5.5, 4.5, 4.6 | 4.8 |
| **`emb`** | 5.0 | 4.5, 4.5, 4.1, 4.9, 5.1, 4.3 | 4.6 |

Any change moves the timing, so the first column proves little: `b` alone passes, and cannot end the wait. `e` needs no timer, and a push that drips cannot hold the pull off as it could with `a`. `m` was not run alone.

## Tests

`TestOnlyAWidePushThatGoesOnLeavesThePullNoShareOfAFullDownlink` fails without `e`, and `TestAnOverdueBlockMakesANodeBehindFromItsFirstAnswer` without `b`. Seed 4 is held to every promise again.

## Cost

| before and after | nodes, seeds | p95, s | slowest arrival, s |
| --- | --- | --- | --- |
| `larkspur` | 200, two | the same | the same |
| `fast-chain` | 120, two | the same | the same |
| `wide-chain` without votes | 40, two | the same | the same |
| `fast-chain-faults` | 150, six | within 0.005, and never higher | the same on four seeds, at 0.58 to 1.01. On two it is **0.90 and 0.87, for 0.55 and 0.64**. |

Those two arrivals were not traced. Each is within the range of the other seeds.
