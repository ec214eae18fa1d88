# A node measures how long the push takes

**Problem.** In a storm on 2,000 real nodes whose machines were 85% busy, each vote was uploaded 1.64 times. A calm network needs 1.25. Models wrote and measured all of this.

**How we knew.** The simulator gave the same 1.64 with 120 nodes that all vote: `larkspur` with 5,000 votes a second, `warmup=9s duration=9s drain=6s --per-machine=20 --slowdown=1`.
Voters sent 13,000 of 90,000 votes again, nearly all because a gatherer seemed mute a second after it had acked. Half of the votes reached their members at an age of over 0.8 s, and a quarter at over 1.4 s.

**Cause.** A node is starved by its own blocks' times, so at the edge about half of the nodes are. A starved relay holds votes back for up to 2 s.
The other nodes worked out the push's time from their own ticks and lag, and got about 0.9 s. So they fetched what was on its way, and their voters blamed the gatherers and had it pushed to everybody again.

## Options

Simulated, one run each. Votes are in thousands, of 10,700 deliveries.

| | sent again | served | came twice | upload | sends a second | p95 of blocks; votes, s |
| --- | --- | --- | --- | --- | --- | --- |
| before | 12.2 | 480 | 1,846 | 1.64 | 145 | 0.74; 2.46 |
| [no verdict on a gatherer just after a block](alternatives/no-verdict-after-a-block.patch) | 8.0 | 710 | 1,597 | 1.58 | 140 | 0.66; 2.08 |
| **the measured time** | 1.3 | 132 | 324 | 1.31 | 114 | 0.67; 1.98 |
| before, with seed 2 and `--slowdown=0.8` | 2.9 | 183 | 495 | 1.27 | 130 | 0.67; 0.93 |
| the measured time, likewise | 0.7 | 104 | 237 | 1.25 | 125 | 0.69; 0.82 |

The first try mended only the voter, and only for a block that it had itself seen. The measured time serves recovery, the voter's check, repairs and echoes alike, since all go by one function.
It is the age by which 98% of the pushed votes came, over about 3 s. It counts only from 2,000 votes a second and under lag, so calm votes and rounds are as they were.

We did not have starved nodes tell their peers. That needs a field, and nodes of `dfdd41a6` would not send it.

## The price

In such a storm a lost vote is fetched up to a second later, and a dead gatherer that had acked is found as much later. The ages are of votes that are not yet verified.
So a hostile peer, or voters with slow clocks, can hold a lagging node at 2 s, which was the bound before too.

`TestStorm_ANodeThatLagsFetchesNothingThatASlowPushWillBring` failed without it: 14,940 of 15,000 votes were fetched.
