# Sharing the pushed stripes by one deadline

All figures are simulated, with no votes, as means of seeds 1 and 2, unless they say otherwise. Sends are for a node and second.

## The problem

The [lean push](lean-push.md) left `fast-chain` with a p95 of 0.388 s, against the release's 0.357 (250 nodes). The floor, one straight path and
the receiver's downlink, is 0.26 s. A lean push waits for the 93rd percentile of the stripes' paths, so we traced every stripe, and read the last to arrive.

- Weights of uplink × nearness² give every relay something. A fifth of the producer's handoffs arrived after 86 ms or more, where the median took 34.
- A sixth of the last-hop handoffs were redirected, and came 50 to 65 ms later. That is twice the lean surplus.
- A relay next to the producer had heard from nobody else, took itself for cut off, and held its stripes for a whole far round trip, although others showed themselves meanwhile.
- A few members lacked whole stripes, and pulled them after 0.55 to 0.85 s. By the code, one lost Done makes a member suspect, and it had 100 ms to clear itself, which is less than many round trips.

## Each step

250 nodes. Each row adds to the last that was kept.

| step | `fast-chain`: p50, p95, upload, sends | 125 KB: p95, upload, sends |
| --- | --- | --- |
| The release | 0.265, 0.357, 1.45, 198 | 0.315, 1.95, 139 |
| Before | 0.289, 0.388, 1.37, 179 | 0.325, 2.03, 136 |
| No redirect for the mean | 0.284, 0.382, 1.35, 173 | 0.303, 1.70, 98 |
| Water-filling for the last hop | 0.268, 0.366, 1.31, 159 | 0.300, 1.54, 85 |
| (not kept) Nearness⁴ above it | 0.272, 0.395, 1.32, 148 | 0.321, 1.61, 79 |
| (not kept) That, and runs of 2 stripes | 0.277, 0.409, 1.34, 136 | 0.314, 1.67, 77; mean 6.1 |
| The last hop's two waits end with their cause | 0.265, 0.357, 1.30, 158 | 0.268, 1.51, 82 |
| A loaded relay hands on its own cell too | 0.265, 0.359, 1.30, 158 | 0.269, 1.51, 82 |
| Water-filling above the last hop | 0.260, 0.350, 1.29, 140 | 0.255, 1.49, 73 |
| (not kept) It hands on its own cell at any load | 0.267, 0.366, 1.32, 144 | 0.256, 1.51, 70 |

We expected nearer first delegates to gain by themselves. They lost, and the trace of that run showed the wait of the relay that seems alone.

## Why only while relays are trusted, and only for large blocks

[Applied always](alternatives/one-deadline-always.patch), with `PN=9`, it breaks promise 4. On `free-riders` with blocks of 125 KB the worst mean was 5.50, against 4.39. Few relays push,
and the 51 spare stripes reach too few of the others. So a block with under 96 spare stripes is shared as before, and **the right-hand column is not in the product**.
That case has no margin as it is: 4.98 before this change, at 200 nodes. Small blocks still need a top-up that keeps the mean by itself.

## As kept

200 nodes: p95 and upload.

| | release | before | after |
| --- | --- | --- | --- |
| `larkspur` (median) | 0.412, 1.41 (0.285) | 0.422, 1.29 (0.315) | 0.410, 1.27 (0.290) |
| `fast-chain` | 0.352, 1.43 | 0.385, 1.36 | 0.358, 1.29 |
| `dead-delegates` | 0.422, 1.48 | 0.439, 1.43 | 0.428, 1.41 |
| `bad-links` | 0.451, 1.48 | 0.449, 1.41 | 0.457, 1.40 |
| `free-riders` | 0.503, 1.81 | 0.526, 1.83 | 0.527, 1.81 |
| `hostile-region` | 0.552, 1.97 | 0.569, 1.97 | 0.568, 1.95 |
| `hostile-third` | 0.893, 1.85 | 0.918, 1.83 | 0.963, 1.82 |
| `home-only` | 0.749, 1.41 | 0.837, 1.31 | 0.849, 1.34 |
| `home-producer` | 0.953, 1.34 | 1.008, 1.24 | 1.048, 1.26 |

The price is the tail when relays turn. Over six seeds `hostile-third`'s p95 went from 0.823 to 0.841 s, and its p99 from 1.02 to 1.11.

`fast-chain` with votes at 2,000 nodes (seed 7, 6 s) has a p95 of 0.366 s, a p99 on DSL of 0.482, an upload of 1.30 and 186 sends. Of those, 76 are stripes and 44 votes.

Letting a trusting relay top up however few relays it has seen took `hostile-third`'s p99 to 1.08. It was not kept: the limit guards the mean in a partition.

## No lean push on slow uplinks

The table showed that the lean push had cost `home-only` 12%, which its own page never measured. So a push that uplinks draw out now stays wide, and is shared as before.
With other work merged meanwhile, that took `home-only` to 0.749 s and 1.41, and `home-producer` to 0.988 s and 1.35. `interrupted` stayed at 2.29 s, and its upload rose from 1.31 to 1.40.
A network of one neighbourhood keeps the lean push, as its test of the advice expects. We did not measure that case.
