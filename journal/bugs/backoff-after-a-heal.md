# Voters back off after a heal, though their votes fit (open)

**Found by** an independent tester (a model), on eight real nodes with uplinks of 20 Mbit/s.

## How it showed

For 40 s after a partition had healed, 17% of the casts were refused. No accepted vote was lost. In the simulator it follows nearly every heal of the test's workload.

## Cause

The side that was cut off fetches up to 20 s of votes. That uses up its peers' share for answers and queues on their uplinks, so they say that they are [full](full-uplinks-lose-accepted-votes.md).
Voters halve their rate, and regain 2% a second.

## Failed attempts

Simulated, with eight nodes on 4 Mbit/s: 24 heals, and 12 falls of all uplinks to between 1 and 1.8 Mbit/s. The two attempts had different lengths of run.

| | heals with refusals; their shares' sum | falls that lose votes; their shares' sum |
| --- | --- | --- |
| as it is | 6; 1.29 | 5; 0.12 |
| [A node is not full for what it serves to a peer that lacks most of a slot](../alternatives/not-full-for-a-returning-peer.patch) | 5; 0.74 | 7; 0.18 |
| as it is, in longer runs | 8; 1.51 | 5; 0.12 |
| [A voter returns quickly to the rate that was carried before](../alternatives/quick-return-from-backoff.patch) | 8; 0.76 | 5; 0.14 |

Each about halves the refusals, and each loses more accepted votes where the links have really fallen. A refused cast can be repeated, so neither was taken.
A peer behind a full relay also lacks whole slots, which is why the first cannot tell the two apart.

[A third attempt](../alternatives/no-backoff-after-a-return.patch) (with `H=1`) had the voter make no first cut for 20 s after a peer returns from a silence of over 5 s, if no peer was full then. It changed nothing: 23 of 24 heals refused casts with and without it, about 15% in the mean.
The voter never saw such a return, probably because the overlay has dropped those peers by then. Taking each newly met holder for one was not built, since churn or a rolling restart would then put off the backoff and lose accepted votes.
None of those heals lost a vote.

## How often

No commit raised 8 of 24 to 23. The test's workload gives 23 on the table's own commit too, so the table was measured in another way, which was not recorded. Its rows compare only with each other.

| the test's 24 seeds | heals with refusals | their shares' sum | worst share |
| --- | --- | --- | --- |
| `b2fc54a8`, `9db42db7`, `aa74a5de` and `c1b6a96a`, with the same share for each seed | 23 | 3.51 | 31% |
| with `d4d552af`, which [polls for a quorum at once](full-uplinks-lose-accepted-votes.md#the-cut-came-too-late) | 21 | 3.46 | 30% |

A share is of all casts in a run of 40 s, whose heal is at 18 s.

## Test

`TestBackoff_AHealRefusesNoCast` is marked as expected to fail.
