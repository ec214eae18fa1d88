# A limit: a gap comes though the only holder is no contact, or sends nothing for ten minutes

**Found by** the fixer of gaps (a model).

## How it showed

A node that is neither connected nor remembered keeps blocks past retention, and a reader gets a gap for them. Or a contact names the block, and sends no byte for ten minutes.

## Cause

A search asks all contacts, and no further. And a minority's veto ends, so that one liar cannot stop a stream for good.

## Why no rule closes it

A stream must get an error in finite time for blocks that nobody has. So take a run in which nobody has them, and let T be when the gap comes.

- **The mute holder.** In run A a contact kept the signed header, dropped the body, and says that it has both. In run B it has both, and sends no data until after T.
  The reader gets the same messages until T, so it gives the gap in both. A proof of possession does not help: the reader has no body to check it against, and a liar may hold the body and never send it.
- **The stranger.** In run B one more node has the blocks, and until T no node that the search reaches has a session with it, or passes the question on. It may be down, cut off or behind a peer that hides it.
  Nothing lists all nodes, so no search can know that it has asked them all.

That argument does not cover a stranger that is up and reachable. A crawl or a flood would find it, and so narrow the case. Neither was built: each gap would cost a message to
all 10,000 nodes, any reader could start one, and the wait for the slowest answer would still need a limit. Archives that announce themselves would narrow it for one lookup.

## The default

A gap loses nothing. The stream ends where it stood, a consumer keeps its place, and only the application can choose to skip. A finding answers only the streams that were
open when its search began, so resuming asks again.

## Test

`TestAGapSkipsNothingOfAHolderThatWasNoContact` and `TestAGapSkipsNothingOfAHolderThatSentNothingForTenMinutes`. The expected failure that the second replaces could never have passed:
its archive had no consumer, and pruned the blocks after nine minutes.

## Attempts to break that

A reviewer (a model) tried these.

- **The mute holder** holds. Waiting for ever would let one liar hide every gap.
- **The stranger** holds only while it is out of reach. In the test itself the reader's contacts can reach the archive, so passing the question on by one hop, as sentries do, would find it. That needs a new flag in a List and a budget, and was not built.
- **The words claimed too much.** The error said "no longer kept by any peer", even while a peer said that it had the block, and four pages said that nobody has it. They now say that no peer supplied it, which is true in both runs. `lost_block` was described with the same fault.
