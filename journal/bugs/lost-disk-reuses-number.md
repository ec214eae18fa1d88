# A producer that lost its disk can sign a number again

**Found by** earlier random schedules.

## How it showed

A block is confirmed by three replicas on the small side of a partition. Its producer loses its disk, starts on the large side, and signs that number again. Both blocks are confirmed, and streams report a conflict after the heal.

## Cause

The nodes that confirm a block and the nodes that clear a start need have no member in common.

## Fix

None is possible without a fixed majority. Take two runs. In one, the block was confirmed and its holders are cut off. In the other, no block was made and the same nodes are dead. The producer has no disk, so it sees the same messages in both, and must act alike. If it waits, any few dead nodes stop it for good. If it signs, the first run has a conflict. The two runs differ only if every set that can confirm meets every set that can clear a start, which takes a known membership and a majority of it; an open network has neither.

State outside the node does close it: the [guard](../guard.md) keeps the number beside the key.

## Test

`TestAProducerThatLostItsDiskNeverReusesANumber` is expected to fail.

## Other options, and wrong guesses

A majority of five named witnesses was built and measured, and dropped: see [quorums](../quorums.md).

## How it ended

The number still repeats: a node that no header reaches gets the same messages as one whose key never signed it. But [both blocks are now delivered](../every-version.md), as `TestBothBlocksOfANumberThatALostDiskReusesAreDelivered` shows.

## Attempts to break that

A reviewer (a model) found no way. Recorders can be cut off with the replicas. Refusing to sign from an empty disk would stop every new producer, and a restored disk would still pass.

`TestALostDiskInAPartitionSignsNoNumberAgain` shows the bug, and is expected to fail.
