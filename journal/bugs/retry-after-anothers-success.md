# After a lost disk, a retry made a second block

**Found by** an earlier round, which stated it as a limit; judged a bug by the reviewer of the record (a model).

## How it showed

A block was made on a disk that was then lost. Another client's later block was confirmed. A retry of the first without a number then made a second block with the same bytes.

## Cause

The node took a later confirmation to mean that the first caller had got its answer. That is a guess, and the promise says that it never guesses.

## Fix

The bytes of a block whose caller the node never saw get `ambiguous` until a request gives them a number.

## Test

`TestAfterALostDiskOldBytesAreNeitherSwallowedNorRepeated` and the audit's scene of repeated bytes demanded the second block. They now demand the refusal. The Go test failed before the fix.

## Other options, and wrong guesses

The earlier round feared that every old "empty" would be refused for an hour. It is refused until one request numbers it, since only the last block with those bytes counts.

The same rule for `wait=0` was built and taken back. That caller was sent its number, so its repeat is like one after any answer that was sent, and the manual promises it a new block.

## Cost

After a lost disk or a failover, each repeated body without a number is refused until it is sent with one.
