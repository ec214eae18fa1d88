# A version that one peer held made a node at a checkpoint unready

**Found by** an independent tester (a model), with the case `replaced-deferred-block-unreadies-checkpoint-node`.

## How it showed

A node that began at a checkpoint turned unready for good, over a deferred version that one of its six peers held.

## Cause

A peer counted as a sibling's holder if its forks differed at all, and those of a peer with another base always do. A request corrects that, but a deferred block is never requested.

## Fix

A replaced version is [no longer awaited](replaced-deferred-blocks-keep-a-restart-unready.md). Of any other deferred sibling, only the peers that have offered it count, until eight have.

## Test

`TestADeferredVersionThatOnePeerHoldsLeavesANodeAtACheckpointReady`, whose version is not replaced.

## Cost

None.

## Other options, and what is left

A want remembers 24 holders, and a census asks 64 peers, so offers alone could not show a majority. With eight offers the old estimate stands, and errs towards being unready.
