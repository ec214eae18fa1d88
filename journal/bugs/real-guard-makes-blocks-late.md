# Behind a guard with a small burst, blocks were late

**Found by** an independent tester (a model), on real nodes. The first cause was in no release.

## How it showed

The guard barred a node for 5 s after a burst of 500 packets. Of 20 blocks, 2 to 10 took over 10 s, and up to 35 s. With a burst of 300 the node got 3 of them, and 22% of the votes.

## Causes

1. A limit ended once it had been full for 5 s, so that [a wrong one](outages-throttle-a-sound-downlink.md#a-bug-in-the-fix) would not delay a large block. The backlog after a real bar fills it for that long.
2. Bursts of up to 360 packets were ignored, and so were trains. But the start's trains trip such a guard first.
3. The node still claimed a fast uplink, so it was chosen as a relay, and handoffs are not paced. The push could also begin with 250 ms of the limit at once.

## Fix

The early end is deleted. A limit is instead at least twice the rate of the blocks that were just published, which the node knows from their headers. That holds for the limit of five minutes too, so two outages in a row no longer make a large block late.
It follows the votes in peers' tallies likewise. Without that, a sound node lost 6% of a storm that began after its outage (`TestAnOutageLeavesRoomForVotesThatBeginLater`).

Trains count as bursts, from 80 packets, but not towards the limit's rate, which is no lower than before. A guarded node claims no more uplink than its limit, and advises the least burst. Relays of `f7e2ce67` heed both.

| seven simulated nodes; the slowest block of each seed, in seconds | burst of 1,000 | 500 | 300 | 200 |
| --- | --- | --- | --- | --- |
| before, in 80 s | 6.7 to 13.1 | 22 to 24 | 55 to never | never |
| causes 1 and 2, with trains in the rate, in 30 s | 8.5, 11.3 | 7.4, 13.3 | 29, never | 21, never |
| all three, in 30 s | 2.5 to 6.5 | 2.5 | 2.5 to 7.7 | 2.3 to 6.5 |

## Test

`TestAGuardWithASmallBurstBreaksNoPromise` failed without the fix. `TestOutagesInARowMakeNoFarLargerBlockLate` fails if the limit does not follow the blocks. The tester's script holds with a burst of 500.

## Bugs in the fix

Its tester (a model) found that loss of votes on real nodes too, after an outage or the restart of an only sentry that followed a block of just 300 KB. So a burst of under 450 KB now counts only if it was a train's, or follows another such silence or its limit within 5 s. Trains alone missed a guard of 300 packets that was switched on later.
After a block of 800 KB, the sentry's restart still cost its validator 1.7% of the votes. So the silence of a lone contact sets no limit, and such a node needs `down_mbit` behind a real guard.

## What is left

[Short turns](../small-guards.md) have since mended most of what follows on small bursts.

- A block of 16 MB raises the limit until it trips the guard, and takes 14 to 24 s. [Half that rise, spread evenly by the relays](../alternatives/gentler-limit-for-a-large-block.patch), held in the simulator but took 32 s on real nodes.
  It also took 5.7 s in place of 1.4 after a mere outage, so it is not kept. `TestAFarLargerBlockTripsNoKnownGuard` is expected to fail.
- A guard of under about 360 packets that no train has met is found only by two bars in a row. With the tester's script and 300, every block came, but five took 10 to 24 s, and 4% of the votes were lost.
  One bar had been enough, and that script held, until plain outages showed the price.
- A bar can end within the 20 ms of a push whose relays have yet to learn of the limit. That trips the guard again, and blocks took 20 s. It happened in two of three runs of 85 s with a burst of 300, as the first limit ended.
- With a burst of 200 at 2,500 packets a second, two of three runs tripped twice in a row. With 100, two of three tripped again and again.
- A stripe and a train leave back to back, so a burst under 40 packets is tripped at any rate. Senders shorten their turns only where they see the tails lost, which a bar hides. `TestAGuardWhoseBurstIsUnderATrainBreaksNoPromise` is expected to fail.

## Cost

A node that takes an outage for a guard relays less for as long. An outage that begins amid a train can now draw that mistake too. Without such a silence nothing changes.
