# The Rust producer took old blocks for new ones

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

After a start on an empty disk, three submits of equal bytes succeeded with the numbers 1 to 3, and made no block. The same call gave up at once if its node was restarting.

## Cause

`Producer::submit` guessed the number, from the status of a node that was not ready or from its last block. To the node, equal bytes at a used number are a retry. The one call for the status was not repeated.

## Fix

It sends a request ID and no number, and keeps no state. A try is marked as a retry only after one whose outcome is unknown. Asking only a ready node for the number was the smaller change, but leaves the stale number of a key that another program also uses.

## Test

`a_producer_makes_a_block_of_bytes_that_the_key_has_had` and `a_producer_waits_for_a_node_that_is_down`. Both failed before, and both acceptance scripts pass.

## Cost

The node records each request's ID, with [a third sync](../interfaces-against-the-release.md): a submit of 1 KB takes 2.1 ms in place of 1.6. A first block saves the call for the status.
