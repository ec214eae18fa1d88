# Upkeep shrinks as loss rises

Figures are simulated, and each is one run. Models wrote the code, the prototype and this page.

## The problem

On shared links with a queue of 100 ms, a node sent 60 pings a second. Loss cuts the link's estimate, the new rate is pinged to every peer that keeps the node, and lost
pings are repeated. Repeats to peers that are heard had no limit. A share of the measured link would not help: a cloud node measures a gigabit, and the full link is elsewhere.

## The budget

A request takes a token, and its answer returns it. A prototype did so in two ways, at 400 nodes with 5,500 packets a second on each link:

| | p95 in s, two seeds | pings a node and second |
| --- | --- | --- |
| The release | 3.12, 3.04 | 61 |
| Only while peers that are heard lose pings | 3.91, 2.74 | 21 |
| Always | 2.43, 2.61 | 15 |

The second evicted the dead too slowly, and failed five tests. We kept it always on, and priced the dead apart instead. A request to a suspect costs a fifth, and a peer that falls
silent while others answer returns its tokens. That replaced the limits on repeats and on a sweep.

The first version charged the first repeat too. A node that lost 40 contacts at once then needed 80 tokens to suspect them, and found the one node on its side 2 s late.

## What each change gains

Each row includes those before it. At 400 nodes and 5,500 packets, seed 501:

| | p95 in s | upload | pings a node and second |
| --- | --- | --- | --- |
| Before | 3.16 | 2.45 | 60 |
| [Thin tables](thin-tables.md), in their first form | 3.44 | 2.46 | 52 |
| The budget | 3.40 | 3.12 | 22 |

**So the budget cuts pings and not the delay,** and here the upload rose, which we did not trace. That link loses 46% of its packets whatever upkeep does.
At 800 nodes and 15,000 packets, where it loses 11%, we counted why each ping left. 72% told a new rate, 9% told a peer that it had been chosen, and 7% were repeats.

| | p95 in s | upload | packets of pings, pongs, searches and handshakes, a node and second |
| --- | --- | --- | --- |
| Thin tables and the budget | 1.33 | 1.94 | 50 |
| Instead, rates only to neighbours and recent users | 1.24 | 1.95 | 15 pings, from 20 |
| Instead, no news of rates at all | 1.15 | 2.57 | 2 pings |
| **Instead, news rides on other datagrams, and the table goes by peak claims** | 1.29 | 1.99 | 20 |

News now waits for a datagram that leaves anyway, so whoever hands a node work has its new rate with the ack. Without any news the push is faster because senders keep believing the
uncut rates, and it pays in copies.

## A test that moved

`TestALoadThatBeginsOnSharedLinksDrawsNoCopies` failed with thin tables: one node lacked 20 votes at the end. Of twelve seeds, one failed so before and two after.
The votes came later, in a longer run. The queueing delay is remembered for the next block, and a jammed node put off each comparison by five of them, though the queues had been empty for seconds.
It now waits only while a stamp or a poll has lately met a queue. The twelve seeds then lost no vote, from 91.

## The result

`shared-links` with a queue of 100 ms at 2,000 nodes, four blocks on seed 701: a p95 of **1.28 s**, an upload of 2.27, 224 sessions, and every promise kept. The aim was 1.1 s, and the release had 1.81 in a longer run.
That build also has later work on the push and the pull. With thin tables and the budget alone, seed 501 had 1.40 s and 244 sessions.

Upkeep is now a tenth of the packets on such links, from a quarter. What stands in the way is the push's own burst, which a queue of 100 ms drops, and the cuts of the uplinks that follow.
