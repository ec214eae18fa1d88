# A node is unready for a block that still comes in time

**Found by** the random schedules 17790fb, 25000170s, 151101475f, 171000858 and 171100429f. The first is fixed, and [so is the second](each-sibling-takes-a-sync.md). **The others are open.**

## The large side of a partition: fixed

In 17790fb six of 29 nodes were cut off with the producer. After the heal a node of the large side needed 7.3 s for seven blocks, and was unready for the last 0.1 s.
Most of its peers had got the last block within that very second.

The cause was the [rule for long-missed blocks](ready-behind-after-partition.md): after 5.5 s, any peer that holds such a block counts. It was made for a node whose table has filled again from the small side, and it applied to all.
A node that has kept its contacts has a fair sample, and their own word tells it in time.

The 5.5 s now apply only if, since the block was published, the node has been in a start or has missed over a quarter of its contacts. That share is reached even when half were lost and all of those replaced.
Any other node waits 8.5 s, which is the promised 10 s less the time to hear of the block.

`TestOnlyANodeThatLostManyContactsIsBehindEarlyAfterAPartition` failed before, and holds both times. `TestSchedulesInWhichANodeWasOnceUnreadyTooSoon` holds 17790fb to every rule again.

A longer wait for all nodes was not built: the small side needs its slack, since it may hear of the blocks late. Nor was dropping the rule for the others, whose sample can err too.

## What is left

| schedule | trigger |
| --- | --- |
| 25000170s | After a partition, 14 of 18 peers count as having long held four siblings that are 8 to 9.5 s old. The node has their bodies, and its slow disk needs 0.05 s more. |
| 171000858, 171100429f | The same, with a slow disk in the first and a large block in the second. A head does not say since when a sibling is held, so peers that have just fetched one count from its publishing. |
| `outages.toml`, 500 nodes, seed 27101 | In a one-way partition a node awaits a block that is 20 s old, and for 0.1 s has no current answer. The age then decides. |
| 151101475f | The node's only peer is a producer that has returned with a block which never left it. Its head says that it has long held the block, and the fetch takes over 1.5 s. This seed passes since [a late peer keeps its say](../clean-stops-and-late-peers.md#one-holder-of-two-peers), and fails again without that. With no other peer at all, the cause remains. |

A node must be unready by the tenth second, and cannot know whether a block will come in the last two. Acting later would risk the wrong answer.

## A fix that failed

We had a node that has kept its contacts count a sibling only from 1.5 s before it heard of it. That cured 171000858, and neither 171100429f nor 25000170s.
It also left a node ready without a sibling that most peers had held for 10 s, after a partition too brief for any contact to be missed. `TestANodeIsBehindInTimeForASiblingThatABriefPartitionHid` shows that, so we took it out.

**Left to try:** a head could carry the fingerprint that its forks had 7 s before, as it does for its numbers.

Since siblings share a sync and [the window](../overload.md) changed, 171000858 and 171100429f pass. The cause is untouched, and no known seed shows it.
25000170s shows it again if [the push is awaited a little longer](../earlier-repair.md#wrong-guesses).
