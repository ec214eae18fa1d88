# Five small deviations of the API and the commands from their documents

**Found by** the testers of the clients and of the operator's tools (models).

## How it showed

1. With `cursors=false`, a standard reconnect sent `Last-Event-ID: none` and got 400.
2. `/metrics?x=1` answered 200.
3. A posted cursor with `cursors=true` got no `start`.
4. A lineage with `0x` was refused.
5. `publish --seq 0` exited 1, not 2.

## Cause

Each had its own path beside the shared one: `/metrics` bypassed the router's check of parameters, lineages had their own reader of hex, `start` depended on `cursors` and not on the method, and ranges were checked after parsing.

## Fix

1. With `consumer`, the stream goes on from the consumer. Without one the 400 stays, on purpose.
2. to 5. As documented. `follow --count 0` exits 2 too.

## Test

`reconnect_test.go` in `httpapi`, and `TestANumberOutOfRangeIsWrongUsage`.

## Other options, and wrong guesses

For the first, leaving `id: none` out looked right. But an `EventSource` then reconnects with its first URL, and gets every block a second time with no error. The refusal is what prevents that.

## Cost

A client that posts a cursor with `cursors=true` now gets one `start` event first.
