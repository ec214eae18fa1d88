# Scrapes with bodies stopped publishes and votes

**Found by** an independent tester, a model, on real processes of `f7e2ce67`.

## How it showed

About 40 requests to `/metrics` declared a body that never came. Most publishes on the owner's socket got 429.

## Cause

Every route charged its declared body to the memory for uploads, which all listeners share.

## Fix

Only POST and PUT routes are charged. The metrics port has none.

## Test

`TestScrapesWithBodiesLeaveTheMemoryForUploads`, whose publish got 429 before.

## Cost

None.
