# A long or starved start ended without confirmed blocks

**Found by** a real run of 10,000 nodes that all restarted. Five nodes on starved machines were ready after about a minute without a confirmed block. A model reproduced it in the chain's test world.

**Causes.** There were four, and each has a test that fails without its fix.

| cause | fix |
| --- | --- |
| After a minute a start spares a backlog that cannot have been confirmed. Only peers with an *open* claim counted as holders, and a claim is open only for what its peer held at its first answer. So blocks that were published during the start had no holders, though all peers claimed them. | A peer that claims more than the node holds may be a replica (`Claim.OffersMore`). |
| A start waits for what was named until one moment. If that took long, later blocks were overdue at its end, and the running node's excuse for one of several producers covered them. | Until it is first ready, a node waits for every producer of which most peers have long held a block (`overdueWait`). The phase Finishing then runs once more. |
| Holders had "stopped serving" after 5 s, though it was the node that had no time to ask or to read. | That window passes slower by 1 + lag / 250 ms: 25 s at the longest lag. The wait for overdue blocks does not pass at all from a lag of 100 ms. |
| A starved node's failed fetch marked the block as one that nobody serves, so it no longer counted for readiness, in a running node too. | Such a failure refutes no holder. |

**What failed.** Waiting for overdue blocks without a limit lets one key that outruns the node's link keep it unready for good, against promise 2. So the wait ends when the node has not gained on them for a minute with CPU to spare, and the status names the key.
Leaving the failed fetch unrefuted was not enough: nothing awaits the block until it is listed again, and the start ended in that gap. A starved node now goes by its peers' heads there.

**Not shown.** The simulator's starved machines reproduce none of this, before or after, so which cause the five nodes met is not known. The first fits best: their starts took a minute, and they lacked only blocks from late in it.

**Cost.** A start beside a key that outruns its link takes up to a minute longer. It does not end while that key's live blocks crowd out confirmed ones that it was told of, which was so already for those of the first answers.
A false claim holds a lagging node's start for up to 25 s, where it was 5. While a node is starved, a header whose body nobody serves counts against it for as long as a peer offers it.

**Tests.** `TestALongStartSparesNoBacklogThatCameAfterTheFirstAnswers`, `TestALongStartSavesWhatHasBecomeOverdueDuringIt`, `TestAStarvedStartDoesNotBlameItsHolders`. `TestALongStartEndsIfOneOfTwoKeysOutrunsTheLink` guards the limit.
