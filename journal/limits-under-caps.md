# The stated limits under caps

A model ran the limits of the manual at their full size on unchanged processes, with `test/limits/run.py`. The aims: no wait of over 0.25 s for the event loop, a quick refusal with the documented status, and no confirmed block lost.

## The method

One node, the subject, has one core, and every node a tmpfs of its own. While the load goes on the subject is killed, and paused for 4 s. Then another program takes every free byte of its disk for 17 s, in which it is killed and started again.
At the end every node must stream every confirmed block in order. A second process asks the subject's `/readyz`, which passes the event loop, fifty times a second.

The allowed memory is the manual's. The kernel's cap (`RLIMIT_DATA`) is twice that, since it also counts what Go has given back: at the allowed figure it ended nodes whose resident peak was lower. The resident peak is checked against the figure itself.
No cgroup was made, since the machine's belong to its sandbox. So a CPU quota, with its throttling, was not run. Nor was a slow disk: a tmpfs syncs at once.

## The results

One run each, on a machine that others were using.

| limit | longest wait, s | ready after a kill, s | peak, of the allowed MB | past the limit |
| --- | --- | --- | --- | --- |
| 200,000 producers and voters, all replaced four times, with 600,000 former keys | 0.17 | 3.7 | 463 of 512 | 413 for 200,001 keys and for 33 MiB |
| 140,000 retired entries, which fill a request | 0.21 | 2.2 | 425 of 512 | |
| the same, with 70,000 sealed | **0.99** | 3.6 | **515** of 512 | |
| 64 consumers, one of them and a stream with 200,000 positions; 4,096 bans | 0.19 | 1.0 | 424 of 512 | 413 for 400,001 positions and for 65 MiB, 400 for a consumer, 429 for a ban |
| 4,096 pending blocks and 1,024 connections, with two of three trusted nodes down | 0.02 | 5.3 | 129 of 512 | 429 for a block and for a connection |
| three keys at twice their 100 blocks a second | 0.07 | 0.7 | 83 of 512 | 429 |
| 300 callers with blocks of 16 MiB | 0.11 | 0.4 | 374 of 512 | 429 |
| 32 MiB a second in blocks of 32 MiB, with beta 8 | 0.04 | 0.3 | 280 of 1,536 | 413 for a byte more, 400 for none |
| 12,000 votes of 1 KiB a second | 0.02 | 0.6 | 241 of 512 | 413 for a vote and for a batch |
| 400 votes of 32 KiB a second | 0.03 | 0.3 | 262 of 512 | the same |
| 256 topics, with 200 posts of 128 KiB a second | 0.07 | 0.3 | 713 of 3,712 | 400 for a topic, 413 for a post |
| 16 trusted nodes, 16 confirmations, 16 versions of a number | 0.02 | 0.2 | 42 of 512 | 409 for a version |

Every refusal came within 2 s. On the full disk each publish got 507, the node started, and it was ready again within a second of having room. No confirmed block was lacking. Votes and posts were load only: their delivery was not checked.

## What broke

- Replacing all members took the loop 0.5 to 0.7 s, and with 70,000 sealed ends on top of 600,000 former keys the node passed its cap. The first [is mended](bugs/change-of-members-stalls.md). The second was not run again: together they need over 700 MB.
- When the 1,000 waiting callers were confirmed and repeated their calls without a pause, `/readyz` took up to 0.49 s. No turn took over 0.1 s: the probe queued with them for the one core. The row has them pause.

## 540,000 blocks

That is 90 minutes at the default rate, published with request IDs in four minutes. One core each, and two starts.

| | before | after |
| --- | --- | --- |
| a producer's start, s | 5.9, 5.5 | 3.4, 3.6 |
| a replica's | 1.7, 2.0 | 1.7, 1.7 |
| the first publish after a start | 0.72 | 0.02 |
| without a record of requests, as [after a failover](bugs/first-publish-after-a-failover.md) | 5.2 | 0.05 |
| a retry by ID after that | | 1.5 |
| the producer's peak, MB | 542 | 420 |

That run showed one more stall, which is open. A producer that knows of no confirmation looks for its first block inside the window, one by one from the oldest, at 1.1 µs each (`firstUnconfirmed`).
All 540,000 had passed the window while it was down, so that took 0.6 s. A binary search could step over a younger block among them, which the confirmation would then leave out.

## The other rows on the store and overload

| row | what stands in the way |
| --- | --- |
| Memory at 1,000 blocks a second | 5.4 million blocks in 512 MB is 95 bytes each, and hash, roots and signature alone take 128. It needs [headers on the disk](packed-index.md#the-design). |
| No single budget of memory | The bounds add up to more than any one figure: 256 MiB of shreds, 96 of unsaved bodies, 96 of request bodies and 64 of answers are 512 before garbage. |
| Readers share 27,000 events a second | 1,000 readers of 100 blocks a second need 100,000, which is four cores. |
| A valid block behind 64 MiB of rejected ones | Its confirmation covers its predecessors, and one copy of those takes 27 s at 20 Mbit/s. |
| Busy keys take the others' room | [Five attempts](sealed-keys.md#room-on-the-disk-four-failed-attempts) failed. None was added. |
| A paused validator, a swamped node, a slow disk's refetched segment, and a wide block behind its key's small ones | Not tried again. The saver already takes live blocks first. |
