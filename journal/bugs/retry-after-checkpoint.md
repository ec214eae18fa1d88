# One request ID made two confirmed blocks

**Found by** the tester of the clients (a model).

## How it showed

A publish with `request=r1` was saved and its answer lost. The producer lost `store/` and came back at a checkpoint. The retry was published again, as block 3, while block 1 was seconds old and on every peer.

## Cause

The book of answers took "below this node's base" for "no longer retained", and so ignored the request's own entry. A checkpoint raises the base over blocks that the network still has.

## Fix

An entry has the time at which it was made, and counts for 90 minutes wherever the base is. A retry whose own entry is below the base gets `ambiguous`, since the node cannot see whether that try became a block. If the book is empty too and the key's history begins above block 1, one stored entry stands for everything below, and for 90 minutes a `retry=true` with no entry of its own is `ambiguous`.

## Test

`TestARetryIsRefusedWhileItsBlockMayLieBelowACheckpoint`, with the book and without it.

## Other options, and wrong guesses

Refusing every retry while the base is above 1 would refuse them for good on any node that has pruned. Answering with the entry's number would be wrong if that try failed and the number went to other bytes.

## Cost

The time is the wall clock's. It only ever adds refusals, so a wrong clock gives at worst the old behaviour. Not covered: a book that has entries, beside a checkpoint over blocks that another node signed.
