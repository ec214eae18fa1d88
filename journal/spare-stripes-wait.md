# Spare stripes wait while pushes queue

Designed and measured by models. All figures are simulated, unless they say otherwise.

## The problem

Calm blocks among 10,000 real nodes uploaded 1.62 block sizes a node, against 1.30 on free links and a target of 1.5. The floor of the wire format is [1.16](lean-push.md).
Those nodes wait in their machine's inbound queue, which `crowded-machines` imitates. There the rest is:

| part | block sizes |
| --- | --- |
| the push of 120% in place of 105% | 0.09 |
| top-ups of stripes that are only late | 0.08 |
| advice above 120% | 0.055 |
| control, and the rest | 0.07 |

The first was [worth its price on real machines](first-block.md#real-machines-want-the-surplus). The next two are made of spare stripes.

## Options

`crowded-machines` with measured speeds, 200 nodes, 9 s of warm-up and six blocks. Each cell is p50 and p95 in seconds, and upload.

| | seed 2 | seed 3 |
| --- | --- | --- |
| before | 0.667, 1.103, 1.70 | 0.652, 1.103, 1.62 |
| Receivers wait 1.5 queueing delays longer before a top-up ([patch](alternatives/push-due-waits-for-queues.patch)) | 0.662, 1.124, 1.69 | 0.658, 1.078, 1.65 |
| The producer keeps spare stripes for 400 ms, from a delay of 20 ms on ([patch](alternatives/spare-stripes-wait-400ms.patch)) | 0.665, 1.101, 1.61 | 0.662, 1.067, 1.53 |
| The same, for as long as the push may take | 0.669, 1.124, 1.64 | 0.660, 1.092, 1.53 |
| and under any confirmed delay | 0.670, 1.117, 1.59 | 0.658, 1.128, 1.52 |
| and for a top-up's time too | 0.663, 1.078, 1.52 | 0.651, 1.093, 1.50 |
| **and not if most neighbours report short pushes** | 0.663, 1.078, 1.52 | 0.659, 1.097, 1.54 |

A producer's own delay wavers around 20 ms, so that threshold left out up to four blocks in nine.
The last condition is for relays that swallow stripes. With a fifth of the nodes mute, the median rose by 4 to 7% without it, since a producer's own pushes often looked whole.

## As kept, on other loads

| the same machines | before | after |
| --- | --- | --- |
| seed 4, which was not used in tuning | 0.643, 1.045, 1.67 | 0.644, 1.082, 1.56 |
| a fifth dies, then a tenth of the cloud; seeds 2 and 3 | 0.628, 1.027, 1.88; 0.625, 0.949, 1.82 | 0.635, 1.043, 1.77; 0.628, 0.975, 1.81 |
| a fifth is mute | 0.703, 1.183, 1.86; 0.718, 1.277, 1.80 | 0.726, 1.223, 1.85; 0.699, 1.198, 1.79 |
| the cloud and a fifth of the rest are mute | 0.788, 1.638, 1.88; 0.735, 1.551, 1.85 | 0.781, 1.550, 1.87; 0.742, 1.393, 1.84 |
| blocks of 40 KB | | the same: no stripe waited |
| blocks of 6 MB, 140 nodes | 2.19, 3.70, 1.38; 2.09, 3.42, 1.37 | 2.19, 3.79, 1.38; 2.14, 3.61, 1.36 |

Wide blocks gained nothing and were later, so they were then left out. At 400 nodes, seed 3, one machine is three times slower and misses blocks with or without the change.
No stripe waited in `dead-delegates`, `bad-links`, `hostile-third`, `free-riders`, `home-only`, `mostly-nat` or `jitter`, at 150 nodes with seeds 2 and 3. So those runs are unchanged.

## Cost and doubts

The first block after relays turn mute on crowded machines gets its top-up about 0.3 s later. Nothing changes on the wire, and only producers need the change.
The simulator has [underrated the surplus before](first-block.md#real-machines-want-the-surplus). `spare_stripes_put_off` shows in a real run how many blocks waited.

**Wrong guess.** That the same wait at the receivers would gain as much. It gained nothing. We did not trace why.

**Not built: shorter manifests.** They are 3.5% of a push. A manifest without its header would save about 1%, and needs a new message and a way to ask for the header when the first is lost.
The shreds' headers, 6%, are mostly IP, UDP and the cipher's tag.
