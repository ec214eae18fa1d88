# Partly fixed: members that relay nothing starve honest nodes behind NAT

**Found by** a fixer (a model) in `TestMembersThatRelayNothingDoNotRaiseTheRunsMean`, and traced by a developer (a model).

## How it showed

Sixty reachable members that relay nothing join 14 honest nodes. Nodes 8 and 11, both on cable behind NAT, end with 26 and 34 of the 42 blocks. Others came over 80 s late.

## Cause

It is the product's. The push leaves these nodes short, and the pull's budget refuses them the rest.

1. Nearly all of their push comes from three relays, which also push to the hostile members and run into their bound (`drop_upload_bound`, 5,000 to 9,600 times each).
   In the first 97 s the two were pushed about 7,400 shreds each, and the reachable honest nodes 15,000 to 22,000.
2. A holder shares its budget evenly among the subnets that ask, and 59 of those are hostile. They got 90% of the chunks that honest nodes sent.
   The three relays answer `Busy` for want of budget (`drop_pull_budget`), never of uplink. An even share is less than the two nodes lack, so they fall further behind.
3. `demand` would raise what a block earns where askers outnumber servers, but it counts every reachable member that is not suspect as a server, whether or not it ever serves.

| run | late or lacking, of the honest nodes | run's mean |
| --- | --- | --- |
| unchanged | 10 late and 10 lacking, all at nodes 8 and 11 | 7.06 |
| the hostile members ask only for what they lack themselves | 2 late and 1 lacking | 6.69 |
| holders exempt the honest askers from the budget | none | 7.07 |

The last row is an experiment and no fix: it was told who is honest. It shows that the budget is the cause, and that serving these nodes costs next to nothing.

## Fix

Up to a quarter of a holder's income may go, beyond their shares, to the live repair of peers that have delivered verified data. It comes out of the same bucket, so the cap is as before.

| six seeds | honest nodes with a block late or lacking | blocks lacking at the end | slowest block that came |
| --- | --- | --- | --- |
| before | 8 | 47 | 76 s |
| after | 1 | 1 | 7 s |

So **one node still lacked one block**, which I did not trace. A node that has never worked gains nothing, and hostile members that do some work share the quarter.

After [a change to the order of catch-up](lost-request-sends-block-last.md) shifted the timing, that seed passes and another fails: **at least ten honest nodes lack the run's last block after 13 s**, and its publish is pending.
Its producer is on cable and out of budget. The idle members took nearly all of the three first copies, which go to whoever asks first. Some of them also counted as working.
I tried keeping two of them for peers that work. One seed of six still failed, in which a node lacked three blocks at the end, so I took it out.

## Test

`TestLiveRepairOfAPeerThatWorksGetsMoreThanAnEvenShare`, and with `-long` `TestMembersThatRelayNothingDoNotStarveThoseThatWork`, whose second seed is marked as a known bug.
`TestAFloodFromPeersThatWorkStopsNobody` guards the other side.

## Other options, and wrong guesses

My first exemption went by address, and left node 8 starving. The lab gives a node behind a hard NAT another outside address, so the exemption had missed it.

Counting only members that have served in `demand` would raise the run's mean, which is [over its bound already](members-that-relay-nothing.md). I did not try it.

## Cost

Amid a flood from peers that work, the other askers share three quarters of the income.
