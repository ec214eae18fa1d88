# Guards against floods with small bursts

## The problem

A guard whose burst is under about 300 packets [was tripped again and again](bugs/real-guard-makes-blocks-late.md), at any rate: a stripe or a train leaves back to back.
We set out to measure an attempt that would fail, and it mostly worked.

Seven simulated nodes, 4,000 packets a second, bars of 5 s, and 30 s of the reference load. Each cell has the slowest block in seconds and the lost votes of 15,000, for each seed.

| | burst of 30 | 60 | 100 | 200 |
| --- | --- | --- | --- | --- |
| before | never, 14,816; never, 14,453 | never, 14,046; 38, 5,293 | 29, 852; 20, 580 | 8, 0; 21, 917 |
| [old votes are fetched](votes-sought.md) | never, 14,816; never, 14,298 | never, 14,341; 38, 3,183 | 21, 0; 20, 0 | 8, 0; 29, 0 |
| and a short train can be the trigger, and none is asked for under the limit | never, 12,820; never, 8,762 | 36, 3,501; 35, 0 | 36, 0; 20, 0 | 8, 0; 21, 0 |
| and the node claims `Guarded`, for turns of 8 datagrams | 34, 524; 35, 505; 37, 5,384 | 22, 0; 23, 0; 3, 0 | 2, 0; 8, 0; 2, 0 | 2, 0; 2, 0; 2, 0 |
| **and it advises a burst of 10 KB** | 33, 2,003; 2, 0; 3, 0 | 8, 0; 2, 0; 3, 0 | 2, 0; 8, 0; 2, 0 | 2, 0; 8, 0; 2, 0 |
| [and each flow to it is paced at its claim](alternatives/pace-flows-to-a-guarded-peer.patch) | 22, 0; 2, 0; 3, 0 | 2, 0; 2, 0; 3, 0 | 2, 0; 10, 0; 2, 0 | 2, 0; 13, 0; 2, 0 |

The last row is not kept: it made a block late behind the larger and likelier guards, and did not help a node with one contact. No lost vote in any run was outside a `missed` report.
None of this has been run on real processes.

## One contact

Such a node suspected no guard, since a sentry's restart looks the same. It now believes the second bar. With a burst of 1,000 its slowest block took 9 to 17 s, where it had taken 44 s and some never came.
With 300 it still trips four to six times, in every variant. Blocks take up to 44 s, and up to 182 votes are lost. That is not traced.

## What is left

Peers of the last release ignore the flag. `TestAGuardWhoseBurstIsUnderATrainBreaksNoPromise` has a burst of 30, and is expected to fail.
