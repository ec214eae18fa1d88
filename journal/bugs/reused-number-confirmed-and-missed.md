# A confirmed block at a reused, expired number did not spread

**Found by** an independent tester (a model).

## How it showed

A producer on an old backup had another block 4 confirmed by three stale nodes. The nodes that had pruned 4 and 5 never fetched it.

## Cause

No node held both versions, so no head showed a fork, and nothing below the base was listed.

## Fix

A node lists the end of a peer's run if that is inside the peer's window and has expired here. It takes the block if it is fresh, downtime included, and counts it as a fork. So does a holder whose base passes over it. Streams then seek its ancestors, as for any sibling. The note `block_stranded` for such blocks is deleted.

## Test

`TestAConfirmedBlockThatReusesAnExpiredNumberReachesEveryReader` replaces the test that demanded only the note. The fixture `keepOnly` gave its expired blocks the age 0, which made them look like such blocks. They now have the retention's.

## Cost

A peer whose clocks have both stood, or that lies, can bring an old block back as a `possible` repeat. A node that returns after long is asked for one header a poll until its base has moved.

## Other options, and what is left

Taking every fresh-looking block below the base would let one false age bring back all expired history. Not built.
