# A limit: a gap comes though the only holder is over two hops away, or sends nothing for ten minutes

**Found by** the fixer of gaps (a model).

## How it showed

A node that is neither connected nor remembered keeps blocks past retention, and a reader gets a gap for them. Or a contact names the block, and sends no byte for ten minutes.

## Cause

A search asked all contacts, and no further. And a minority's veto ends, so that one liar cannot stop a stream for good.

## Why no rule closes it

A stream must get an error in finite time for blocks that nobody has. So take a run in which nobody has them, and let T be when the gap comes.

- **The mute holder.** In run A a contact kept the signed header, dropped the body, and says that it has both. In run B it has both, and sends no data until after T.
  The reader gets the same messages until T, so it gives the gap in both. A proof of possession does not help: the reader has no body to check it against, and a liar may hold the body and never send it.
- **The stranger.** In run B one more node has the blocks, and until T no node that the search reaches has a session with it, or passes the question on. It may be down, cut off or behind a peer that hides it.
  Nothing lists all nodes, so no search can know that it has asked them all.

That argument does not cover a stranger that is up and reachable, so the search now goes further.

## Asking further

| option | outcome |
| --- | --- |
| **Contacts pass the search on, by one hop** | Chosen. Sentries already did so for their private peers, so it took one flag, which earlier releases ignore. The contact fetches the block, so the reader need not be able to dial its holder. |
| A flood or a crawl | Not built. It would find every holder, but each gap would cost a message to all 10,000 nodes, and any reader can cause a gap. |
| Archives register with the key's recorders | Not built. One lookup would find a holder at any distance, but it needs new messages, and a list that strangers cannot fill. |

The hop is taken only once all peers have said no. It costs up to the square of the number of contacts in Lists, out of the budgets for answers.
On six real processes, one of them of 92772d5, a reader that was cut off from the archive got a gap for 28 blocks before, and all of them after.

The first build took a contact's `unsure` for an offer, and let nodes behind sentries pass the search on. Either can begin a whole new search on another node. With it a reader in seed 5 of
`TestDeliveryThroughRandomFaults` stalled; both were removed together. It also waited 5 s for dead contacts, which made the gap in `TestANewStreamAsksAgain` late.

We guessed that the hop would delay a true gap by a second or two. It was far more when all nodes sought at once. A node kept one passed search for each peer and producer,
so at a sentry a peer's own search and those that it passed on kept pushing each other out. They are now told apart by their nonces. The last "no" is also passed back at once,
and a node behind sentries no longer has them search a second time for `wide`. Seconds to the gap on eight real processes, one run each, with the three changes together:

| reader | before the hop | with it | now |
| --- | --- | --- | --- |
| Any public node | 1.7 to 2.2 | 7.0 to 11.2 | 1.8 to 2.7 |
| Behind two sentries | 4.9 | 21.3 | 7.2 |
| Public, with one node down | 11.3 to 11.7 | 14.1 to 15.8 | 12.3 to 13.2 |
| Behind two sentries, with one node down | 24.0 | 42.2 | 39.1 |

The times behind sentries are those of two or three searches. We did not trace them. By the code, a sentry first ends the search of its own stream, which answers no later asker,
and a sentry that said no over a second before the other is asked again.

The 39 s were [since traced and shortened](../clean-stops-and-late-peers.md#a-dead-node-was-waited-for-three-times).

**This narrows the case and does not close it.** A reachable holder three hops away is still missed. That is a choice of cost, and no impossibility: the third option would find it.
How much of a large network two hops cover was not measured.

## The default

A gap loses nothing. The stream ends where it stood, a consumer keeps its place, and only the application can choose to skip. A finding answers only the streams that were
open when its search began, so resuming asks again.

## Test

`TestExpiredBlocksAreFetchedFromAContactsContact` and `TestAContactsContactThatSendsNothingDoesNotPreventAGap` test the hop. The default has
`TestAGapSkipsNothingOfAHolderThatWasNoContact` and `TestAGapSkipsNothingOfAHolderThatSentNothingForTenMinutes`. The expected failure that the second replaces could never have passed:
its archive had no consumer, and pruned the blocks after nine minutes.

## Attempts to break that

A reviewer (a model) tried these.

- **The mute holder** holds. Waiting for ever would let one liar hide every gap.
- **The stranger** holds only while it is out of reach. In the test as it was, the reader's contacts could reach the archive, so passing the question on by one hop, as sentries do, would find it. That has since been built.
- **The words claimed too much.** The error said "no longer kept by any peer", even while a peer said that it had the block, and four pages said that nobody has it. They now say that no peer supplied it, which is true in both runs. `lost_block` was described with the same fault.

Archives are now [looked up and asked](gap-though-an-archive-has-it.md).
