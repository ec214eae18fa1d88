# On a slow disk a publish with a short wait was always refused

**Found by** the tester of the clients (a model).

## How it showed

With syncs of 1.2 s, a request with an ID and `wait=1s` got 429 at every try, though nothing was ahead of it.

## Cause

The patience of [stale-drafts](stale-drafts.md) ran out during the sync of the request's own ID.

## Fix

Patience is judged in the core, and only while a draft waits for others, the uplink or the peers.

## Test

`TestADraftsOwnSlownessDoesNotUseUpItsPatience`, and the tester's script, which failed before.

## Cost

None.
