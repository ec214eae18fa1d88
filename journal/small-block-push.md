# The push of a small block, which is not solved

A block of 125 KB costs a node about 67 sends and an upload of 2.0 block sizes, control included. The target was 25 and 1.45, with no worse p95.
Nothing here is in the product: each option that gained gave up some of promise 4's margin, or some latency.

All figures are simulated: `larkspur`'s links, 200 nodes unless named, 16 blocks 500 ms apart, no votes, one run each. *Sends* are those about blocks,
for a node and block. The *mean* is over the relays of the worst block, and may be 5.

## Roofline

The block has 28 data stripes of 4 shreds, and 82 in all. A stripe is 5.4 KB on the wire for 4.6 KB of data, so the leanest push, of 31 stripes, is 1.34 block sizes.
The tree above the last hop and the control traffic add about 0.15. So 1.45 leaves nothing for a top-up.

A neighbourhood of 50 takes about 70 block sizes, so the mean needs at least 14 relays in it. Each of them pushes to every member, and is told Done.
With 5 Haves, and 4 for Acks and audits, that is about 30 sends if a third of the Dones travel alone. 25 needs a last hop in which a relay serves only some members.

## Where it goes

Of the 67 sends 39 are stripes and 18 are Dones. We expected the number of relays to be the cause. It is a chain of three rules:

1. One stripe to 50 members is 2 block sizes, so a relay's second stripe passes beta + 1 and is redirected. That was 120 redirects a block, for 140 handoffs of pushed stripes.
2. A redirect is a hop across the world. Only 83% of the data had come when the push was taken to have ended.
3. So 61% of the nodes topped up, by at least 5 stripes, and none advised a lean push, whose Dones can be piggybacked.

## Options

| seed 1 | p95, s | upload | sends | mean |
| --- | --- | --- | --- | --- |
| as it is | 0.310 | 2.08 | 67 | 4.22 |
| runs of 2 stripes through one delegate | 0.316 | 2.10 | 68 | 4.14 |
| runs of 4 | 0.326 | 2.33 | 62 | **5.86** |
| no top-up | 0.360 | 1.71 | 63 | 3.13 |
| the push ends after 1.2 far round trips, not 0.6 | 0.384 | 1.50 | 49 | 2.88 |
| no redirect for the mean | 0.284 | 1.60 | 44 | 4.12 |
| that, and runs of 2 pushed stripes | 0.281 | 1.70 | 41 | 4.90 |
| that, and runs of 3 | 0.296 | 1.90 | 48 | **5.05** |
| a redirect only from 8 block sizes | 0.289 | 1.79 | 55 | 4.62 |
| from 12 | 0.290 | 1.66 | 46 | 4.12 |

Runs lose. They put the work on fewer relays, which is what the mean counts, and a late run is several late stripes, so there are more top-ups.
`alternatives/small-blocks-in-runs.patch` has these options, with switches.

Doing without the redirect is the gain. With a wait of 0.8 far round trips as well, 300 nodes on seed 2 went from 2.01 and 65 sends to **1.48 and 41**, at the same p95.
But that wait cost 14% of p95 on `dead-delegates` and 6% on `bad-links`, also when it was kept to neighbourhoods that looked calm.

## Why the redirect stays

On `free-riders` the advice is high and the top-ups are many, so the mean rests on every honest relay being handed something.

| the worst block's mean, on seeds 2 to 8 | least | most | runs that broke promise 4 |
| --- | --- | --- | --- |
| as it is | 4.29 | 4.58 | 0 of 7 |
| no redirect where most stripes are spare | 4.70 | 5.23 | 2 of 3 |
| that, only while the relays are trusted | 4.78 | 5.56 | 2 of 3 |
| that, and spare stripes dealt evenly | 4.46 | 4.96 | 0 of 7 |
| the same, but a redirect from 8 block sizes | 4.15 | 5.35 | 1 of 7 |

The breaches come in the first 2.5 s after the riders turn, before any node distrusts them. Keeping the redirect until a node advises a lean push gained nothing
(upload 1.97): the redirects are what keeps the advice from becoming lean.

The fourth row is `alternatives/small-blocks-without-redirects.patch`. Calm, it gives 1.73 and 49 sends for 2.04 and 68, and on `small-blocks` a p95 of 0.286 s for 0.313.
It was left out because 4.96 in seven runs will be over 5 in a few more. It needs a top-up that keeps the mean by itself, as by counting the relays that have been seen.
