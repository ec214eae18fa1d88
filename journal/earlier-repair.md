# Repairing a push sooner

Models traced, built and measured this. Every figure is simulated, and in seconds. It follows on from [idle-relays](idle-relays.md).

## The problem

The first block after a hostile third turns took 1.0 to 1.2 s, and the worst of `fast-chain-faults` up to 0.8. We logged each stripe's way to each node, and each review.

| what the trace showed | cause |
| --- | --- |
| A push was reviewed 0.41 s after the publish call. A wait that errs on one calm push in twenty would have ended at 0.33. | Each relay that showed itself began the whole wait again, until about eight had. After a fault the eighth comes late. |
| Weak neighbourhoods got everything by push, at 8 stripes in 50 ms, while strong ones had been idle for 0.3 s. | The pull began after a far round trip or the planned time, and needs two more trips. |
| Such a neighbourhood planned 0.29 s, and its working relays sent for 0.65. | The plan counted a relay by its score, and senders by the square. So mute gigabits stayed in the plan, and groups and the sibling got too little. |

## Each change

300 nodes, the mean of seeds 1 to 4. [The switches](alternatives/push-at-peak-switches.patch) are in the variable `X`, with two short scenarios: `h` has a hostile third, and `f` the fast chain's faults without votes.
The calm runs have two or four seeds and a block a second. Rows that begin with "and" add to the last row in bold.

| | `h`: first block, second, third | upload | `f`: worst block | upload | calm: upload, sends |
| --- | --- | --- | --- | --- | --- |
| before | 1.29, 0.74, 0.72 | 1.75 | 0.74 | 2.02 | 1.28, 79 |
| the plan by score² | 1.28, 0.74, 0.70 | 1.71 | | | |
| the pull after half a far round trip | 1.08, 0.67, 0.67 | 1.97 | | | |
| the same, less what the push brings in 200 ms | 1.09, 0.69, 0.68 | 1.83 | | | |
| audits sooner, with nearer witnesses | 1.22, 0.74, 0.69 | 1.78 | | | |
| the review after 0.3 far round trips | 1.16, 0.73, 0.68 | 1.78 | | | |
| **that plan and that smaller pull** | | | 0.71 | 2.05 | 1.28, 89 |
| and a review after 0.3 | | | 0.60 | 2.21 | 0.10 more upload |
| and one that comes sooner the more is missing | | | 0.62 | 2.22 | 1.41, 95 |
| and a top-up after 0.3, before the review | | | 0.69 | 2.37 | 1.74, 108 |
| **and 8 neighbours sought in place of 48** | 1.07, 0.68, 0.64 | 1.77 | 0.69 | 2.06 | 1.29, 84 |
| and spare stripes by three times the uplink | 1.12, 0.69, 0.66 | 1.77 | | | |
| and audits sooner | 1.07, 0.68, 0.66 | 1.81 | | | |
| and a late relay adds 0.24 far round trips, not 0.6 | | | 0.62 | 2.20 | 1.39, 90 |
| and it adds 0.32, to a wait of 0.8 | 1.07, 0.69, 0.65 | 1.78 | 0.63 | 2.08 | 1.28, 84 |
| **as kept: 0.38 and 0.85, and a trusted push is pulled after 0.75** | 1.06, 0.69, 0.64 | 1.78 | 0.65 | 2.05 | |

Several rows also let an idle relay review a steady push of which half is missing. That gained nothing by itself, and was not kept.
The last step is for the calm network. At 500 nodes with votes, one seed had an upload of 1.330 and 51 sends before, 1.358 and 56 in the last row but one, and 1.333 and 52 as kept.

## Wrong guesses

- **That a deep hole shows a fault early.** A calm push comes in two waves, from near relays and from far ones, and the gap looks the same. A false top-up costs up to a block size. A false pull costs its Seeks, since the push ends before the answers do.
- **That another clock would tell them apart.** On 8,576 calm arrivals we tried the publish call, the first stripe, the tenth, and the first leaf near the end of the data. At one false alarm in twenty, the first would act 0.03 s before the others. That was not worth a dependence on stamps.
- **That 0.6 far round trips were enough for a calm push.** The restarts of the wait had hidden that they are not.
- **That the new waits suit one neighbourhood.** At 36 nodes the worst block went from 0.46 to 0.49 and the calm upload from 1.25 to 1.27, so such networks keep the old ones. With the new ones, schedule 25000170s was
  [unready for 0.2 s](bugs/unready-for-a-block-that-comes-in-time.md) again. It passes by its timing only.
- **That a wide block gains from an early pull.** At 125 nodes its blocks after the hit one took 0.01 to 0.03 longer, so it keeps most of its planned time.
  Nor does it gain from a smaller pull: the block that the faults hit took 0.75 with that, 0.70 without, and 0.71 before, on three seeds.

## On fresh seeds

[The figures at 500 nodes](earlier-figures.md#faults-at-peak) meet the aim of 0.75 for the fast chain's worst block. The old build was not run on those seeds. They miss two aims:

- **`hostile-third` gained nothing there.** Its p95 was 0.89, 0.82 and 0.70 before and is 0.87, 0.88 and 0.70, against an aim of 0.80. Its first block went from 1.23, 1.18 and 0.97 to 1.18, 1.15 and 0.96.
  That is one block in 15, so the p95 is the time of its first quarter, which an earlier pull does not help. The last row but one had 0.67, 0.71 and 0.76 on the seeds 9201 to 9203.
- **The calm upload** on seed 9303 went from 1.345 to 1.367, where 1.35 is the aim.

The wide chain was run at 125 nodes only, without votes, and is as it was: a p95 of 0.57, 0.69 and 0.66 before. The lost vote of one run was not traced.

## What might do nothing

Each was switched off alone at 150 nodes, on three seeds, shortly before the last step. The figures are the p95, the worst block and the upload.

| off | `f` | `h` |
| --- | --- | --- |
| nothing | 0.578, 0.741, 2.16 | 0.792, 0.847, 1.87 |
| recalls | 0.582, 0.741, 2.16 | the same run |
| probes of silent members | 0.606, 0.759, 2.19 | 0.795, 0.851, 1.89 |
| waiting for a steady push | 0.576, 0.740, 2.18 | 0.781, 0.847, 1.90 |
| less nearness in a long last hop | 0.579, 0.741, 2.16 | 0.792, 0.847, 1.85 |
| twice the uplink for spare stripes without trust | 0.577, 0.730, 2.14 | 0.793, 0.854, 1.87 |
| the second Done | 0.555, 0.756, 2.16 | |
| redirects for the mean | 0.570, 0.706, 2.18; the relays' mean 4.3 for 4.0 | |

Recalls, the nearness and the doubled uplink move no figure here. The first two were built for wide blocks and for home links, which we did not run so, and the third was measured at 300 nodes. Nothing was deleted.

## What stands in the way

- **The first block after a hostile third turns** loses about 60% of its pushed stripes at each hop. Its spare ones hardly make up *k* in a neighbourhood, so it needs an audit or a pull, and each takes two far round trips.
- **Weak neighbourhoods.** One of 70 members had 1,450 Mbit/s of working uplink, which is 0.65 s for its last hop. Its sibling was split further, and so could not help.
- **Relays hold back in every block** until they have seen about eight others, in case they are cut off. Without that (`nohold`), the calm p50 fell from 0.306 to 0.294 and the upload from 1.28 to 1.27, and the block that the faults hit from 0.62 to 0.56.
  It guards the relays' mean in a partition, so it stays. A cheaper proof that there is none is the next thing to try.
