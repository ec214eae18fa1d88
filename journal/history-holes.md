# Holes in history: how honest nodes lost a block or gave a wrong answer

How a node learns what it lacks was replaced: see [heads-table](heads-table.md) and [history-links](history-links.md).

All runs are simulated. Seeds are those of the [fault suite](fault-suite.md), with small blocks unless said.

## A number used again was pruned early

Seed 2171 ended with a wiped node lacking block 24. The first diagnosis, written down without looking at the
stores, was that the node had begun its history above it. A dump of each node's ranges showed worse: at 93 minutes
*both* nodes had dropped block 24, which was 32 minutes old. Pruning took 90 minutes on disk as proof that all lower
numbers had expired. That is false for a block published into a hole, and for a late rival. A store test even
asserted the loss, with a late low block of age 0.

| option | |
| --- | --- |
| Keep the young block below the floor. | It survives, but no new node would ask for it. That needs a second start in every head. |
| Let it hold the floor, without limit. | A producer could sign a rival of its oldest block every hour, and no disk would ever be freed. |
| Let it hold the floor until the blocks above have been here for twice the retention. | Chosen. No wire change, and a hostile producer can at most double its share of the disk. |

Only the third was built. A second reuse, while the first holds the floor, could still be cut short at three hours. Young blocks have since been kept below the floor: `TestNumbersThatAreReusedInTurnEachGetTheirRetention`.

## Behind, or were the others away?

In seeds 475 and 2032 a producer that no fault had hit skipped a slot. Most producers had returned from a
partition, so it was "behind on most producers". We had blamed the checker. It was the commonest failure of the release:
6 of the 15 in seeds 4,001 to 14,000. Producers are a poor sample of a network, since there may be two.

Contacts are a good one, but a node must count them on an old copy of its table, which refills from its own side
within seconds. Four details took thought:

- Keepalives find a silent contact within 25 s, and a block is overdue after 10. So once one in eight is silent
  the rest are pinged. A short partition of a tiny network can still go unnoticed, and the node then stays ready.
- "Was apart since the block was born" fails after two hours away: the blocks from when the node noticed have expired.
  The test is "since it last had all of that producer's blocks".
- A node that starts inside a partition has lost no contact. For blocks older than its run the old rule applies alone.
- We first counted sessions, so peers that had restarted a minute before were still absent, and tipped a node
  among 14 of 18 to the smaller side (seed 31694 with votes). They are now matched by key.

Asking peers whether they too lack the blocks was dropped on paper: after a long partition nearly all of a node's
contacts are on its own side, so the smaller side would never find itself behind. In outages.toml on 300 nodes, which
cuts off 30%, nodes became unready 95 times both before and after.

## Conflicts below the latest 16

Heads summed up a producer's 16 highest forks. One long branch pushed every earlier conflict out of that sum, and a
node that had missed it never heard of it. Summing all forks would have made nodes of the release disagree with new
ones for as long as a long branch is retained, and a random listing of 24 would need about 50 tries to find one among
1,200. But a named version is always fetched, so only the ends of branches need comparing, and an honest producer has
one for each restored disk. The sum is now the 16 highest and all lower ends. For one branch that is the old value.

## An old block confirmed by witnesses that never had it

The suite's faults last 25 s, so it never has a block pending for an hour. We stretched its schedules 10 to 300 times,
on 2 to 9 nodes, in a throwaway test. Of 1,200 such runs 12 failed, 9 with `early_confirmation`. The one that we
traced in full showed this: a receipt covers predecessors only back to the start of the witness's history, but the
producer applied it to all. With that fixed, and [a small network's size](lost-disks.md), the nine passed, and 1,200 new
runs had no early confirmation.

A receipt could name that start, but released nodes would not send it. So the producer now extends a receipt only to
blocks that it can prove to be inside the window, and asks about older ones singly. Its own downtime is not in their
ages, so those from before a restart count as old too. The price is speed: a witness answers for about five old blocks a second.

## A backlog that shut out live blocks

Two of those new runs had a block over 30 s late at a node whose honest neighbour held it. Its producer was mute, and
the only holder of a long backlog. After eight undelivered bodies a producer may have only 16 headers awaited, a defence
against headers without bodies. The backlog kept those places filled, so the push and every listing of the live block were
refused. Up to 16 live headers are now exempt, which keeps the bound.

## A pause taken for a slow peer

Full-size seed 6209: after a pause of 23 s a node lacked one block for the 47 s that the run had left. A chunk had waited
out the pause in its socket, and set that source's usual delay to 23.6 s. The next request that the source left
unanswered held its chunks for twice that. An hour's pause would have cost two hours. A sample now counts as 2 s at most.

## Smaller ones

- In seed 6130 the only copy of a pending block rotted, and all later blocks stayed pending. The application still had
  the bytes, but a repeat was accepted only for the producer's last block. Now it is for any pending one.
- In seed 7648 a node behind NAT restarted inside a partition with one reachable node, which was not among the 32 of
  about 40 that it had remembered. It now remembers 128. In a network of thousands that only improves the odds.
