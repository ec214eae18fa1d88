# Marginal schedules

About one small fault schedule in 900, and one in 75 at full size, had a late block or a late start. Few were traced, so each
change of timing swapped some failing seeds for others. We traced about twenty, and fixed five faults.
**The rate did not fall measurably:** those five are rare, and the common causes are still there. All figures are simulated.

## How to trace

`-logs -messages 3,17` prints what those nodes send and are sent. Two throwaway patches helped too. One logged, each second, every
block and claim that a start still awaited. The other made the checker print waits that came within 4 s of their deadline, which gave three to six
times as many cases for the same CPU.

## Rates

The same fresh seeds each time: 600 small from 154000000, and 200 at full size from 153000000. None of them led to a fix.

| | small | full size |
| --- | --- | --- |
| before | 2 | 5 |
| the first four fixes | the same 2 | the same 5 |
| all five | the same 2 | 4 |

The last change is chance. Two starts that were late by 0.1 to 0.2 s passed, and 153000003f went over the mean upload, 3.11 for 3.

## Fixed

| how we knew | cause | change | its gain alone |
| --- | --- | --- | --- |
| After a link stopped flickering, a block came at about 30 KB/s from nine idle holders. | The outages used up the strikes of all holders but one. Strikes were forgotten only when the whole fetch failed, and the last holder's trickle prevented that. | A holder that was given up on is asked again if it is heard 3 s after its last request. It still cannot keep a block from failing. | 2 MB in under 10 s, from 28 to 53 s |
| In 152000152 a publish stayed pending for good. | The node lost its only copy of a pending block, and the key's other node replaced that number. With no hole left, nothing was called lost. | The peers are asked as for a hole, and that publish alone fails as lost. Repeating it restores the block. | The wait ends within 10 s |
| Nodes behind NAT had no session after one's router changed its port. | Old and new reports of its address tied, which reads as a hard NAT. The old ones left without a recount. | Count again when a contact leaves. | 0 of 400 seeds, from 13 |
| In 72001224f a start made three waits in a row. | Each overdue header restarted the one window of all awaited blocks. A live block that came a second late so gave a corrupt holder more time, in which a third block was named whose producer died. | A header's own window ends when its block is saved. | That start took 17.7 s, and now under 15 |
| In 141001757 a wiped node got nothing for 16 s behind a partition. | Two nodes on its side had been told of it while it was down. They never called again, since a small network's table was assumed to hold everybody. | A deserted node calls its acquaintances once it has had a contact. | That seed passes |

Wrong guesses about the flicker: the pace's floor of 32 KiB/s, which matches the rate well, and the budget's charge for disk reads.
The pace was 12.5 MB/s. Printing the active sources showed that there was only one.

For the last fix we first dropped the condition altogether. A joiner is deserted until its first contact, so it could then dial all that its
lookups were dialing already, and two of the overlay's tests failed on their default seed.

Two other seeds of the 400 still fail the test of rebinding, at its earlier steps. In 43 a newcomer's invitations get no further than their introducers. We did not trace 268.

## Not fixed, commonest first

**A start fetches a greedy producer's burst** (142000628f, 153000008f, 153000088f, 35044a; earlier 72000301f and 2028; up to 9 s late).
The checker knows when each block was published, so it owes such blocks only once the limit has caught up, and gives the start no time for them.
The node knows only ages, which may be too low. To it the burst looks like a backlog of a producer that kept its limit, which it must save before it is ready.
Believing the ages would trade a late start for an early one, so we left it. Either headers get a signed time, or the lab's deadline has to allow for what a first answer named.

**A slow or lossy link** (7625f, 7793f, 82003208f, 153000198f, 7647f). These belong to the pull's rate control and order.
In 153000198f two blocks were passed over for younger ones until the link recovered. In 7647f one holder gave about 500 shreds a second under 9% loss, in requests of about 16.
In 7625f a node on a slow link found a damaged block and was unready at once, where the checker allows that only for the last 10 s of the repair.
Several of these began to fail when Digests and Lists moved to the shared Asker. We suspected its backoff of up to 1 s, but a Digest's tries are still at most 600 ms apart, and in
the four whose messages we read, data was flowing nearly throughout.

**One holder has a backlog that everybody lacks** (151000058f, and by its faults 153000187f; 12 to 17 s). Askers choose stripes without knowing what the others
have asked for, so the holder's uplink carries some twice. In 142000628f it sent 47,855 shreds for 22 blocks, about 1.7 copies. In 151000058f a node had five blocks open
at once, and for 3 s got under 350 shreds a second. A holder that served unsent stripes first, and askers that agreed on one block, should come near one copy.

**Receipts that all come through one peer** (154000506, 154000594; earlier 77102800). A partition leaves a producer behind NAT with one reachable node, and another
behind NAT. The second receipt is relayed, and does not count because the relay could have invented it. That is deliberate, but the checker still expects the
confirmation. It was both failures of the 600 small schedules.

**Headers that keep coming** (61000320f, and the near miss 152000498). A start waits 5 s for answers, takes headers for 2 s more, and then makes one more round. Where blocks
overlap, that alone takes 9 to 10 s after the quorum. A header cannot show that it is newer than the start, so a shorter wait risks being ready without a confirmed block.

Not traced: 153000003f (upload), and 153000091f (unready for 0.1 s under loss). 1687 passed again before we had found what held it.

## After the lean push, the pull's queue and the paced uplink

Two schedules went over the mean upload, 1768 and 142001459f, so we suspected the lean push, the reserve and the top-ups. The numbers do not bear that out.
142001459f had 6.76 for 5 before those changes (7542aaab), and has 5.72 after them (e21aa608). 1768 had 2.69, 5.33 on the way (295edfda), and then 2.16.
We also ran the same 531 small schedules, from 160000000, on both commits. The table has each run's worst block, as a share of its limit.

| | median | p90 | p99 | worst | schedules that failed |
| --- | --- | --- | --- | --- | --- |
| before | 0.07 | 0.42 | 0.77 | 0.90 | 160000322, a late start |
| after | 0.08 | 0.41 | 0.74 | 0.97 | the same |

That is too few to see a change in a rate of one in 900, and has no full-size blocks. We read these from their messages, and changed nothing in the core. No cause was proved by a fix.

| seed | what we saw | cause |
| --- | --- | --- |
| 142001459f | A partition cuts off four of 42 nodes 0.7 s before a block. One relay pushes about 9,000 shreds in 0.3 s, nearly all to members beyond it. The producer tries 18 delegates there. | `cutOff` needs a far round trip before it can tell, and a fast uplink is past the mean by then. |
| 1768, at 295edfda | A partition cuts off six of 13 nodes 1.7 s before a block. Three relays push and redirect to them for 2 s. | Four of nine relays are left. `cutOff` holds back only below a third. |
| 2598 | A corrupt producer restarts with a block that nobody else has. A start is stalled at 46 s, is fetching again at 48 s, and ends only when the corruption does. | As in 2028: that producer's later blocks renew the wait. |
| 3094f | Ten nodes start while a producer behind NAT is in its burst. Blocks 6 and 7 drip in for over 12 s, while later ones pass them. | A greedy producer's burst, as above. |
| 67287 | A key moves from a node whose syncs take 0.5 s, and leaves drafts there. That node stays three or four blocks behind the new one, and signs again only 20 s later. It fails alike at 7542aaab. | `catchesUp`: a node does not sign before it has its key's blocks, since a draft may be a retry of any. It never gets there while the other node publishes faster than its disk syncs. |
| 62314 | Behind a one-way partition a node is told of blocks that it cannot pull. It is unready after 10.6 s, and ready again 0.1 s later. | Not traced further. |

2948 looked like a lost block, and was the simulator's record. A receipt that leaves during a write records every version of the numbers just written. One was rotten, and only its
sibling had been written. The checker disbelieves such a report if the disk is read at the same instant, but that reading came at the write's end. It now comes at once.
