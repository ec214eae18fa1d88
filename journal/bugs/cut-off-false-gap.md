# A cut-off node that needs no confirmations gave a gap with no answer at all

**Found by** a review of the code (a model).

## How it showed

It was a lead. The test shows it with two nodes: the one that was cut off gave a gap for blocks that the other held.

## Cause

`confirmations = 0` was taken to mean that the node has no peers.

## Fix

A gap needs one answer, unless the node has no contact, remembers nobody and has no other bootstrap address.

## Test

`TestANodeThatHearsNobodyGivesNoGapThoughItNeedsNoConfirmations`. `TestASoleNodeGivesAGap` guards the other side.

## Cost

The last node of such a network gives no gap until it has forgotten the others, after an hour, and none while its file names another bootstrap node.
