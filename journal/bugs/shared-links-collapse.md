# Crowded shared links collapsed, and stayed so

**Found by** a developer (a model), in the simulator. All figures are of `shared-links`, one run each.

## How it showed

At 400 nodes with links of 550 Mbit/s and 8,000 packets ("deep" below), blocks took 6 s and every node lost votes. At 2,000 nodes with a queue of 100 ms, the links dropped 63% of what they were offered.

## Cause

Loss drew more packets. Each doubted peer was pinged again and again, each unanswered poll bred two, and each late vote was pushed and fetched again.
The waits allowed for a queue's delay up to 500 ms. A short queue has little delay, and a full deep one has more.

## Fix

A node finds that the links are [jammed](../../docs/protocol/votes.md#jammed-links), and then treats votes much as a starved node does, and tops nobody up. Repeated pings have a budget.

"Short" is 400 nodes with a queue of 100 ms and 7,000 packets, seed 9101. Both run for 15 s, with a drain of 8.
Cells are the blocks' p95 in seconds; the votes that arrived; those at the worst node; the sends a node and second.

| each with the kept rows above it | deep | short |
| --- | --- | --- |
| before | 6.0; 96.5%; 86%; 266 | 5.1; 100%; 100%; 494, and 14 late blocks |
| **25 repeated pings a second** | 6.0; 97.2%; 85%; 263 | 4.4; 100%; 99.1%; 447, and 8 |
| **the long tick, no repairs**, and a poll a second | 2.7; 99.1%; 97.8%; 100 | 2.4; 99.2%; 79%; 271 |
| not kept: polls every 200 ms, and slots compared 1 s sooner | 5.4; 95.0%; 86%; 173 | 3.4; 99.97%; 98.9%; 292, and 1 |
| **polls by the queue's delay** | 2.7; 99.0%; 96.9%; 101 | 2.8; 99.96%; 98.3%; 284 |
| **the votes are owed** | 2.5; 99.98%; 98.3%; 103 | 3.7; 100%; 99.7%; 295, and 1 |
| **no top-ups** | not run | 2.5; 100%; 99.9%; 259 |

With its usual 30 s and drain, deep now delivers every vote, and blocks take 2.1 s. 2,000 nodes with the queue of 100 ms kept all five promises before the last row, with 1.7 s.

## Test

`TestJammedSharedLinksBreakNoPromise`, with `-long`, failed without the fix. `TestUnansweredPollsShowAJamOnlyUnderAQueueAndItEnds` holds the verdict.

## Nodes that missed the jam

On links that are a quarter slower still, and a load that begins 3 s after the nodes have joined, two to five of 160 nodes lost 1 to 4% of the votes. The joining was not the cause.
Those nodes never found the jam: their stamps showed 0 to 300 ms, and their polls took seconds but were answered, since timeouts grow. So they were owed no votes.

| what else shows a jam | seeds that break the promise |
| --- | --- |
| nothing | 3 of 3 |
| a slow answer counts as none | 3 of 6: that still needs a delay from the stamps |
| **a quarter of the answers are slow, under a confirmed queue** | 0 of 6, and no vote is lost after a drain of 22 s |

Unanswered polls still need that delay, or a partition would look like a jam. `TestLinksThatJamJustAfterTheirNodesHaveJoinedLoseNoVotes` failed without this.

## What is left

Links that are slower than one copy of the votes must lose what was accepted before that showed: `TestSharedLinksThatAreSlowerThanTheVotesLoseNone` is expected to fail.

## Cost

The scenario as written keeps all five promises at 2,000 nodes, on seeds 77001 to 77003. The blocks' p95 is 0.85 to 0.88 s, and the votes' 1.17, 1.34, 1.25 s. Other seeds had given 0.87 and 1.25 before.
In a jam, votes take seconds, and [up to 20 s](old-votes-after-a-partition.md#what-must-stay). A partition on links that have a queue looks like a jam, so the small side's polls find each other more slowly.
After a failure of hundreds of peers, the last is evicted later.
