# Schedules that were listed as not traced

**Found by** the random schedules of the simulator.

Those with a fix have their own pages. `open_test.go` gives the cause of each that still fails. The ones below pass or fail
by chance, as other changes shift their timing. **None of them is fixed.**

| schedule | cause |
| --- | --- |
| 99300774f | The only holder has a downlink of 2 Mbit/s, in which requests wait for up to a second. The asker takes that for a queue of its own making, and cuts its window to 16 shreds. |
| 99300846f, 66000199f | A node with an old or empty disk knows only a peer that is down or cut off. The holders joined while it was away, and do not know its address. The checker takes the blocks to be in reach. |
| 99300450f, 66000035f, 66000284f | A start goes on while the node fetches blocks that it lacks, from a greedy producer whose uplink is full. The checker says that it lacks nothing. |
| 81h | As 139h: a standby signs later slots, and takes the key's turns under a tight rate limit. |
| 66000160f | Twenty-one wiped nodes fetch from few holders, of which some corrupt. The honest one runs out of budget, and only it has the last gaps. |

I tried no fix for the starts that wait too long (these, 2028, 99100468 and 569h). In each the node waits for a block that a peer names, and a shorter wait could make it ready without one.

99100468 now passes by timing alone. Its cause stands: a producer corrupts its own blocks, and one that it pushes during a start is given 5 s of its own.

## Late blocks at full size

Of ten such schedules in 1,500, four pass after the fixes to the pull's order, windows and handoffs. These six are **still late**:

| schedule | cause |
| --- | --- |
| 72000565f | A downlink of 3.3 Mbit/s was shared between a pushed block and a pulled one, and the only holder left before either was whole. |
| 72000580f | A downlink of 2.6 Mbit/s. The block now takes 10.4 s in place of 13.4 s. |
| 72000645f | A downlink of 3.6 Mbit/s gets three blocks at once, and can carry two in time. |
| 72000695f | The only peer's downlink is slower than the chain, so the producer holds the block back for 6 s before a push of 5 s. |
| 72000560f | The only holder has 20 Mbit/s, and seven wiped nodes ask it. The late node had requests waiting there for seconds, probably since those who have had less go first. |
| 72000930f | A producer on 20 Mbit/s publishes a burst, and an earlier block moves at about 16 shreds a second while the later ones leave. |

I tried no fix for the last three. Of 1,000 fresh schedules at full size, two have a late block, and three did before: too few to tell a change.

## Late starts and confirmations

These are traced and **not fixed**. I tried no change for them, for the reason given.

| schedule | cause |
| --- | --- |
| 2028, 72000301f, 35044a | A start fetches a greedy producer's burst, and has no proof that it is newer than the start. In 35044a an unready peer's target keeps moving too. Freezing that could miss old blocks which that peer is catching up on. 35044a now passes by timing alone. |
| 32296a, 33385a, 61000519a, 61000820a | A node restarts and forgets an address that it had been sent, or had met only briefly or before any quorum. One of the two has moved, and no bootstrap node is in reach. Blocks are 3 to 10 s late, until one is. The checker is right by the promise, which goes by delivered messages. A fix needs a new file, since the addresses in the present ones make the quorum. |
| 85000343h, 85000391h | A standby uses all of a tight rate limit, and the other signer gets a turn only when it stops. In 85000343h each try gets `ErrRate`, so the limit holds as promised. In 85000391h I saw only the same pattern of signatures. It now passes, and I found no fix that explains it. |
| 85000282h | Of 43 lost blocks, the last few are each asked about again, which takes a second. The lab's operator then begins its 10 s anew for each. It now passes, and I found no fix that explains it. |
| 77102800 | As in [one-sentry-of-enough-stops-confirmations](one-sentry-of-enough-stops-confirmations.md). The confirmation comes 0.1 s after the contacts' disks have room. |

Of 3,100 more fresh schedules, eight still fail, as they did before these fixes. None gives a wrong answer or leaves a node stuck. They are **not traced** to the end:
starts up to 2.1 s late beside a mute or corrupting peer (63000600, 63000891, 63001032, 63001500), moved nodes that nobody calls (62000565a, 62000810a),
a producer behind NAT among full disks (62000206a), and one block's mean upload (62000764a).

## A slow downlink, and wiped nodes under loss

In 92000053f a node wakes behind a downlink of 3.4 Mbit/s, and a producer then publishes a burst. The link is full, but much of it goes to blocks that are left unfinished:
an old one at 75%, and pushes that are turned away after 4 to 19%. I tried no fix.

For 50379f and 210200f I measured networks of 6 to 12 nodes, most of them wiped at once, with 9% loss at every node. None of these changes was kept.

| change | mean catch-up, 40 seeds | seeds with a late block |
| --- | --- | --- |
| none | 9.8 s | 28 |
| ask another holder for the last shreds after one round trip | 9.5 s | 23 |
| ask for the last shreds twice | 9.4 s | 22 |
| seek gaps from peers that have part of the block, in two forms | 9.8 s | 26 and 27 |
| cut no window for loss | 9.7 s | 28 |
| no budget at all, as an experiment | 8.3 s | 19 |

On 80 fresh seeds the first two together left 62 late, against 65. The budget is the largest single cause, and without it 55 were still late.
