# The repeat of a numbered publish was called wrong after a checkpoint

**Found by** the tester of the core (a model), in a random run of real nodes.

## How it showed

A producer lost its disk and the answer to `seq=4`, and came back from a checkpoint. The repeat got `wrong_seq`, as other bytes would. The client went on at `next`, and published the block twice.

## Cause

Every number below the base was refused alike, though peers still retained those blocks.

## Fix

While such a block may be retained elsewhere, and is not known to have other bytes, the answer is `ambiguous`, which says to look on another node.

## Test

`TestARepeatByNumberBelowACheckpointIsNotCalledWrong`.

## Other options, and wrong guesses

Restoring the block and asking for receipts gives a success, but only for the last header, and leaves the request pending for good if the block has really expired. Answering `expired` for all such numbers would take `next` from clients that use it to find their place.

## Cost

None.
