# The Rust client gave up when its node stopped cleanly

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

`Client::publish` returned `Pending` at the node's SIGTERM, with nearly all of its patience left. It rode out a kill.

## Cause

A node that stops answers 504 `pending` to those who wait. The client took that for the end of its own wait.

## Fix

It tries again while patience is left. If the node stays down it returns that `Pending`, which names the saved block.

## Test

`a_publish_outlasts_a_clean_restart`, which failed before. The acceptance script passes.

## Cost

None.
