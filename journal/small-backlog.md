# A backlog of small blocks

One producer made 90 blocks of 1 KB a second. Nodes that joined after a minute, on 1 Gbit/s and 100 ms from all others,
needed 13 s for 5,500 blocks, which breaks promise 2. All figures are simulated, one run each, from the start until ready.

## Roofline

A block of 1 KB costs about 1.6 KB with its listed header and its proof, so the link carries 75,000 a second. The node
got 440, which is 48 headers a round trip. For 4,000 a second, 400 blocks must be in each stage that takes a round trip:
the listing, the second listing that checks an age over a minute, and the pull. A peer is sent at most 100 Lists a second,
so two of them give 9,600 headers. A node of `92772d5` answers 4,000 Pulls a second from one asker.

## Each change alone

| | 5,500 blocks | 21,800 blocks |
| --- | --- | --- |
| before | 12.7 and 13.2 s | |
| Lists sent ahead, and room for their headers | 10.3 s | |
| and 1,024 open blocks in place of 64 | 1.7 and 1.9 s | 4.4 s |
| the same, with both bounds earned (chosen) | 1.9 s | 4.2 s |

Neither a Pull for each block nor the syncs were a limit at that rate: received blocks already share theirs.

## The listing

Larger answers would need the peer to be of a new release, and would come in one burst whatever the link. So the asker sends more Lists.

The first plan was a window of questions, each with its reserved numbers, timeout and strikes. It was not built. A peer that answers
just enough could hold the lowest numbers for ever, and every rule about a claim would have had to count several Lists.

What was built leaves the claim's one List as it was. It names the lowest gaps and is sent last, so its answer ends the round.
The Lists ahead of it are not tracked: what they fail to bring is a gap in the next round. A peer that ignores them all
leaves the node at the old rate, and a test holds that. The price is 48 headers twice in a round, when two peers list.

## What failed

- Room for headers by the downlink's rate and the mean size. A key that signs small headers without bodies then had 2,432 awaited,
  where 1,024 is the bound, and a full disk kept as many more in memory. Three tests said so. Room is now earned by blocks that are pulled and saved.
- A plain 1,024 open blocks. Against a holder that only says "busy", 300 were asked for at once. That bound is earned in the same way.
