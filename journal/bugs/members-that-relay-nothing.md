# Members that relay nothing raise the run's upload over its bound (open)

**Found by** a reviewer of the code (a model).

## How it showed

Sixty hostile nodes that relay nothing and ask for everything join 14 honest ones. The run's mean was 7.9 block sizes if they are reachable, and 11.8 if they are behind NAT. 5.8 are allowed.

## Cause

There are two.

1. Each subnet behind NAT raised what a block earns for the pull, even if its node had punched holes and could serve others. That took 4.6 block sizes of catch-up.
2. Each member of a neighbourhood is pushed a copy, and the push has no cap for the whole run. 74 copies from 14 relays are over the bound before anybody asks.

## Fix

Only the first is fixed: members with links no longer count as askers. The mean behind NAT falls from 11.8 to 8.7. The second is open.

## Test

`TestOnlyMembersThatCannotServeEachOtherRaiseWhatABlockEarns`. `TestMembersThatRelayNothingDoNotRaiseTheRunsMean`, which the finder wrote, is marked as a known bug.

## Other options, and wrong guesses

I tried to leave members with a low score out of the last hop, once they outnumber those that work.

| who is left out | reachable | behind NAT |
| --- | --- | --- |
| all with a score under a half | 5.80, but honest nodes were up to 76 s late, and three lacked a block at the end | 5.80; two early blocks were over their own mean |
| only those never seen to work, which are no witnesses either | 5.83, and two honest nodes lacked blocks at the end | 7.2 |

Honest nodes on slow links get low scores in such a network too, and the pull cannot feed them while 60 subnets share its budget. Delivery comes first, so I dropped both.

No rule by conduct can close the hole. A hostile node may claim a hard NAT, and is then just like an honest node that cannot relay, to which the promise says that the block must go.

## Cost

None.

## A second look

I measured where the upload goes, and changed nothing. The push alone takes 5.4 block sizes where the members are reachable, and 6.7 behind NAT. The pull adds 2.8 and 2.3.
So a smaller budget for the pull cannot close the hole. The run's early blocks are over their own mean too (5.5 and 7.7), when little is known of anybody's conduct.
Only a push that leaves out every newcomer until it has worked would keep those, and then honest joiners would have to pull.

## A third attempt

I left members with a score under a half out of the last hop, while the working relays were too few for the mean. I also gave them no catch-up, and repair only up to an eighth of the store.

| | reachable | behind NAT |
| --- | --- | --- |
| unchanged | 7.00 | 8.71 |
| the limit on the pull alone | 6.89 | 8.37 |
| both | 5.78 | 5.66, with an early block at 8.27 where 5 are allowed |

So both rules together keep the run's mean of 5.81. I did not keep them. The test still fails, and the limit as I wrote it would shut any honest node with a low score out of catch-up, in every network.

Where the members are reachable, **two honest nodes on cable are late and lack blocks at the end**. That is so with these rules and without them, and was so before the latest fixes to the pull. [The pull's budget starves them](riders-starve-nodes-behind-nat.md).
