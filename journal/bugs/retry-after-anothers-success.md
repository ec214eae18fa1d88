# Open: after a lost disk, a retry can make a second block

**Found by** earlier work, which stated it as a limit; judged a bug by the reviewer of the record (a model).

## How it showed

A block was made on a disk that was then lost. Another client's later block was confirmed. A retry of the first without a number then made a second block with the same bytes.

## Cause

The node took a later confirmation to mean that the first caller had got its answer. That is a guess, and the promise says that it never guesses.

## Tried, and undone

Refusing the bytes of every block whose caller the node never saw, until a request gives them a number. That works, but the acceptance case `publish-swallowed`, which
must go on holding, demands a new block for exactly this request: old bytes, no number, after a lost disk and a later confirmation. The node cannot tell the two apart, so one
of them has to give way, and that is the founders' choice. A request ID or a number makes the retry safe.

The same rule for `wait=0` was built and taken back too. That caller was sent its number, so its repeat is like one after any answer that was sent.

## Test

`TestAfterALostDiskABareRetryMakesNoSecondBlock` is expected to fail.

## How it ended

The node no longer asks what a client has heard. It [refuses every bare request](../bare-publishes.md) whose bytes a retained block has.
