# A full link draws no more copies

All figures are simulated: `shared-links` at 400 nodes, seed 1, for 12 or 18 s, unless they say otherwise. "100 ms" is the same with a queue of that length.

## The problem

10,000 real nodes, 80 to a machine, uploaded 2.82 block sizes where the simulator gave 1.42. With a shared link the simulator does the same: a p95 of 2.8 s,
an upload of 3.7, and 357 sends a node and second. Every part takes lateness for failure. For each node and block there were 11 reroutes and a top-up,
and 77 sends a second were pings and pongs.

The roofline: 40 nodes × 1.3 × 1.5 MB take 0.57 s of 1,100 Mbit/s, and their 2,400 packets 0.13 s more. Links with more fast relays than the mean take longer.
So about 0.8 s is the best p95, and any copy adds to it.

Switching off top-ups and raised advice alone gave 1.93 s and 1.98: reroutes, pulls, pings and votes fill the queue by themselves.
So the cure is one queueing delay that all waits allow for. It is kept apart from the scheduling delay, which also sheds work and blinds the link's estimator.

## Where the delay comes from

| evidence | p95, upload | 100 ms | can a third fake it? |
| --- | --- | --- | --- |
| None | 2.80, 3.73 | 0.85, 3.30 | |
| Stamps of the relays of a quarter of the block | 0.82, 1.38 | 1.11, 1.79 | Yes. |
| The same, and of half of its senders | 0.98, 1.49 | 1.14, 2.09 | Yes: few nodes relay. |
| Stamps, if the node's own uplink was congested | 2.61, 2.78 | 0.92, 2.78 | No, but most nodes send too little to know. |
| Stamps, for 20 s after four of five round trips were late | 0.84, 1.39 | 1.08, 1.97 | Yes, by chance, about every twenty samples. |
| **Stamps, while most of twelve peers answer late at such times** (seeds 1, 2) | 0.85, 1.42 | 1.01, 2.13 | Only where it is most of those twelve. |

We also let the node's own congested uplink confirm the stamps ([patch](alternatives/own-uplink-confirms.patch)). That took the upload at 100 ms from 2.18 to 1.99, and the p95 from 1.00 to 1.04.
But with the deep queue, seeds 1 to 3 took 0.83, 0.94 and 0.96 s against 0.83, 0.89 and 0.90, for an upload of 1.41 against 1.43. It was not kept.

By arithmetic, a hostile third is most of twelve random peers at one node in fifteen. No run has peers that lie in their stamps; one unit test does.

The delay must count as soon as stamps show it. When it was only taken at a push's review, and fell by half with each block, the first blocks
collapsed and the next four took 2.8, 1.9, 1.2 and 1.0 s. We changed that together with a merge of other work, so its own share is not known.
At 240 nodes that version had looked finished.

## What to push meanwhile

| advice on a full link | p95, upload | 100 ms |
| --- | --- | --- |
| Always lean (seeds 1, 2) | 0.93, 1.28 | 1.15, 1.70 |
| Always 120% | 0.83, 1.42 | 1.11, 1.78 |
| **What it was, at most 120%; lean where queues drop** | 0.82, 1.38 | 1.11, 1.79 |

These rows go by stamps alone. A lean push must wait for the fullest link. Always lean also made `jitter` 14% slower, whose delay looks like a queue; as kept it is unchanged.
Redirecting stripes away from a relay whose own queue is long gained 2%, within the noise, and was left out.

## Not solved

A shallow queue drops and hardly delays, so it is confirmed at only six nodes in ten, and the others still top up. What is dropped must be sent again:
the upload falls from 3.3 to 2.2, and the p95 rises from 0.85 to 1.0 s. A slower first push would avoid both.

Fault schedule 142001459f, which had been open for its upload and was never traced, fails again with the queueing delay: three relays upload 5.7 block sizes.
Taking out any one use of the delay (timeouts, pings, seeks, Haves, audits, the push's end, top-ups, advice) leaves it failing. The cause is not known.
