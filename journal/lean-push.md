# A lean push while all is calm

Which relays get the stripes is now decided by [one deadline](one-deadline.md).

All figures are simulated, with no votes, at 200 nodes, as means of seeds 1 to 3, unless they say otherwise. Runs were 6 to 45 s long.

## The problem

A calm `larkspur` uploaded 1.41 block sizes a node. For a block of 1.5 MB and a neighbourhood of 60, worked out from the layout:

| part | factor, or block sizes | running total |
| --- | --- | --- |
| Headers of a shred: IP, UDP, session, message | × 1.06 | 1.06 |
| A manifest for each stripe | × 1.035 | 1.09 |
| The surplus: 120% and two stripes | × 1.23 | 1.34 |
| Handoffs above the last hop, spare stripes included | + 0.04 | 1.38 |
| Control: Dones, acks, audits, probes, upkeep (measured) | + 0.03 | 1.41 |

So the floor with this wire format is 1.16, and only the surplus is worth cutting. It buys time: with 1.23 *k* on their way a node
waits for the 81st percentile of the stripes' paths, and with 1.08 *k* for the 93rd.

## Fixed against adaptive

p95 in seconds, and upload.

| design | `larkspur` | `dead-delegates` | `bad-links` | `free-riders` | `hostile-third` |
| --- | --- | --- | --- | --- | --- |
| Before: at least 120% | 0.409, 1.43 | 0.434, 1.51 | 0.455, 1.49 | 0.542, 1.83 | 0.889, 1.84 |
| A fixed floor of 105%, rising smoothly with the shortfall ([patch](alternatives/fixed-lean-push.patch)) | 1.28 at 250 nodes | 0.460, 1.44 | 0.492, 1.40 | 0.557, 1.80 | 0.940, 1.81 |
| The same, falling at once and recovering slowly | | 0.454, 1.49 | 0.481, 1.46 | 0.561, 1.91 | 0.921, 2.00 |
| Wide for eight blocks after a short push | 1.30 at 250 nodes | 0.458, 1.45 | 0.494, 1.42 | | 0.907, 1.82 |
| **Lean only with no sign of a fault** | 0.416, 1.32 | 0.453, 1.48 | 0.467, 1.43 | 0.542, 1.81 | 0.898, 1.84 |

The kept design's `larkspur` and `bad-links` are from before its last change, which tops up a wide push as generously as before.
That change took `dead-delegates` from 0.460, `free-riders` from 0.568 and `hostile-third` from 0.932.

At 2,000 nodes (seed 7, four blocks) `larkspur` went from 1.43 to 1.32, its p95 from 0.411 to 0.423 s and its p99 from 0.460 to 0.464 s.

**The share of a push that came in time is a poor sign.** We expected 99% on a calm network. It is 96%, and under 90% for one
block in ten: some stripes are on a long path, and Done cancels others. So a rule that goes by it alone is either wide when all is calm, or
late. Lost shreds within stripes, and the neighbours' scores and silence, are sharper signs. Those two, with routing the stripes of a wide
push as urgent ones everywhere, took `bad-links` from 0.50 to 0.46.

Members now differ, so a top-up names how far to push, and not how much further. A relay whose own wide push was whole still tops up the lean.

Other constants did not win the tail back: nearer relays for the last hop, more weight for the fastest, earlier redirects, an earlier end of the push.
Each moved `dead-delegates` by under 2%, and none but the last helped `bad-links`.

## Sends

`fast-chain` made 177 sends a node and second: 101 of stripes and 38 Dones.

| change | result |
| --- | --- |
| The lean push | About 100 of stripes still. |
| **A Done that stops nothing waits for the next blocks' Dones** | 20 Dones, and 156 in all. |
| The same on every link | The p99 on DSL went from 0.49 to 0.63 s (250 nodes). There a Done does stop stripes. |
| Three stripes take one path, with no wait for each other | 2 fewer on `fast-chain` and 4 on `larkspur`, with a p99 3 to 4% worse and more top-ups. Not kept. |

**A mistake.** A Done first waited 0.9 s, since a relay suspects a silent member after 1 s. But the relay counts from its own last stripe, and the
Done has to travel. Live members were suspected and left out of the next block, which the test of coverage without repair showed. The wait now
counts from the block's first stripe, less a round trip. The table above is from before that. Now there are 22 Dones, and 164 sends in all, with other changes merged.

The price on `fast-chain` is a p95 of 0.385 s against 0.345, and a p99 in the slowest class of 0.47 against 0.45. Its upload went from 1.43 to 1.34.
Its stripes are shorter, so manifests weigh more, and a quarter of the relays top up a push that is only late.
