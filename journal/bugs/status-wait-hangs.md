# `status --wait` never returned from a paused node

**Found by** the tester of the clients (a model).

## How it showed

Against a node stopped by SIGSTOP, `status --wait 2s` was still running after 60 s.

## Cause

The socket of a paused process accepts and never answers. The deadline was looked at only between calls, and the calls had none. `status`, `peers` and `force-ready` had none at all.

## Fix

All have a context that ends: 2 s after `--wait`, or else after 15 s.

## Test

`TestStatusGivesUpOnAPausedNode`.

## Other options, and wrong guesses

A timeout in the client library would also end `follow` and long publishes, which should outlast a pause.

## Cost

None.
