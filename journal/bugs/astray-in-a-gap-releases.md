# Open: a wrong position in a gap releases blocks that the consumer never had

What this page leaves open has since been fixed: see [consumers](../consumers.md).

**Found by** the tester of the operator's tools (a model).

## How it showed

A node held blocks 1 to 10, unread. Its consumer acknowledged block 20 of another network. The node was down while 11 to 30 came and expired. Once it had block 31 it pruned 1 to 10, the last copies: 3 runs of 3.

## Cause

A position at a number of which no version was held counted as proven once any later header was known.

## Tried, and undone

While lower blocks are held, such a position needs a header that names its hash: a successor's, the base's, or that of a block that is set aside. Blocks that were fetched from below the base for a stream do not count as lower blocks. In the same case all ten blocks stayed, with `consumer_astray`.

The next tester showed that this stranded clients whose positions were true, [after a restart](restart-strands-consumer-below-base.md) and [after a long outage](moved-back-consumer-stuck.md). It also showed that a wrong position below the base still released blocks that had been fetched for the consumer.
Letting a successor that has no room bear the position out got the first case moving, with a false note, and did not cure the second.

So the rule is gone. It harmed correct clients, and only partly protected one that acknowledges a block which it never had. A true and a false position in a hole look the same until a peer shows a header.

## Test

`TestAPositionInAHoleReleasesBlocksOnlyIfAHeaderNamesIt` is expected to fail for its two wrong positions.

## Other options, and wrong guesses

The first version also took the producer's latest header as proof. That proof lapses with the next header, and a restored node then released nothing: 3 runs of 3 of [the hot backup](hot-backup-ack-keeps-disk-full.md).

## Cost

None.
