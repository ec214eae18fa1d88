# A node that returned beside an archive filled its disk with expired blocks

**Found by** an independent tester (a model), on real processes.

## How it showed

A node with a consumer and 48 MiB came back after 100 minutes. Its application acknowledged each block at once, yet the node saved no live block for ten minutes.
A plain stream stood still for five minutes at each diskful. If most peers were archives, the node filled up with no reader at all.

## Cause

For a consumer the base did not move, so expired blocks came by ordinary catch-up, which leaves no room for live ones. Retention then held each for five minutes, acknowledged or not.
Where the base did move, it spared them as skipped blocks, which the node is owed, though they had expired.

## Fix

The base moves for a consumer too, and its lease is taken at once. The blocks of an expired skip go once they are delivered.
Where most peers are archives the base stays. A block that came past the window then needs no five minutes if its streams are done with it, or none has handed it over and the peers still keep it.

## Test

`ReturnerGetsThroughAnArchive`, with one archive or four, and no reader, a stream or a consumer.

## Cost

The node is ready before it has its consumer's expired blocks, and a stream may have a block fetched twice. A consumer that acknowledges nothing still fills the store.

## The fix lost a sibling

Another tester (a model) found this on real processes. Block 5 was replaced while the consumer's node, which held the original, was down. After its return the node fetched 6 to 20 from an archive,
but not the confirmed replacement. Once the archive let that go, the consumer got a gap.

A consumer's lease brings only the numbers that are lacking. Other versions come by comparing forks, and now that the base had moved, `mayBeSibling` refused them for their age.
A node with a consumer now takes another version of a held number at any age, until its own pruning moves the base (`Leases.OwesSiblings`).

The test is `ReturnerFetchesItsConsumersSibling`. The cost is the disk for such versions, which a node with a consumer may fetch though that has read on. They still leave room for live blocks, so a full store puts them off.

That was tried later, with a store that the consumer's unread blocks fill to 95%. The sibling is put off until the consumer has read on, and then comes with no gap: `ReturnerFetchesASiblingThoughItsStoreFills`.
It is lost only if the archive lets it go before that, like any block that a full store cannot take.
