# The Rust producer made two blocks of one draft

**Found by** a tester (a model), on real nodes, while it tried to break a fix.

## How it showed

An answer was lost, and the node returned with an empty store. It called the retry `ambiguous`, and the client published again at the next number.

## Cause

`Producer::submit` followed `next` in that answer, as it does for `wrong_seq`.

## Fix

It returns `Ambiguous`. A connection that was never made is no try, so a node that is merely down causes none.

## Test

`a_producer_makes_no_second_block_if_its_first_try_is_in_doubt`, which failed before.

## Cost

The caller has to handle that error.
