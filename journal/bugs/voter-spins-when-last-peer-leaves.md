# A voter hung when its only sentry stopped

**Found by** the tester of the record (a model).

## How it showed

A validator cast 400 votes a second, and its only sentry got SIGTERM. It then answered nothing, and did not stop on SIGTERM.

## Cause

On an uplink that it takes to be short, a voter tries votes again with no pause. With no peer left, each try led to the next at the same instant, so the event loop never went on.

## Fix

Votes for which there is no peer always wait.

## Test

The tester's script on real processes. There is no Go test yet.

## Cost

None.
