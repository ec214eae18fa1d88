# A request that had failed got success for a standby's block

**Found by** the tester of the Go API (a model).

## How it showed

A request failed on the primary, whose signer was down. Another request made a block with the same bytes on the standby. The first one's retry then got success with that block.

## Cause

The book of answers gives a number to a request before the block is signed, and never took that back. Only a later request on the same node could displace it.

## Fix

An entry is marked as unsaved until its block is on this disk. If the request is refused, or a start finds the mark and no such block, the entry loses its request. A retry then gets a new block if the number is free, and `ambiguous` if those bytes have taken it.

## Test

`TestARequestThatFailedDoesNotTakeAStandbysBlock`, with a failed signer and with a crash, and `TestARequestWithAnUnknownOutcomeDoesNotTakeAStandbysBlock`.

## Other options, and wrong guesses

The headers cannot tell the two requests apart: the same key signs the same bytes alike. After `unknown_outcome` the entry keeps its request until the key's next request, since a restart may find the block. If the standby's block comes and the node restarts in that time, it was still taken for the request's, until [a later fix](crash-takes-standbys-block.md).

## Cost

One more line in `answers` for each block, and one more sync for each refused request that has an ID.
