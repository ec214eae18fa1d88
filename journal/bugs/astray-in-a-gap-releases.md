# A wrong position in a gap released blocks that the consumer never had

**Found by** the tester of the operator's tools (a model).

## How it showed

A node held blocks 1 to 10, unread. Its consumer acknowledged block 20 of another network. The node was down while 11 to 30 came and expired. Once it had block 31 it pruned 1 to 10, the last copies: 3 runs of 3.

## Cause

A position at a number of which no version was held counted as proven once any later header was known.

## Fix

While lower blocks are held, such a position needs a header that names its hash: a successor's, the base's, or that of a block that is set aside. Blocks that were fetched from below the base for a stream do not count as lower blocks. In the same case all ten blocks stayed, with `consumer_astray`.

## Test

`TestAPositionInAHoleReleasesBlocksOnlyIfAHeaderNamesIt`.

## Other options, and wrong guesses

The first version also took the producer's latest header as proof. That proof lapses with the next header, and a restored node then released nothing: 3 runs of 3 of [the hot backup](hot-backup-ack-keeps-disk-full.md).

## Cost

A true position inside a gap releases nothing new until the consumer acknowledges the gap or a block that is held. A restart forgets which blocks were fetched for a stream, so a consumer at a pruned block above them keeps them until then too.
