# `larkcast publish` took a stalled disk for a refusal

**Found by** the tester of the clients (a model).

## How it showed

It exited 1 with no ID to retry with, and the block was published all the same.

## Cause

The new answer for a stalled disk ([stale-drafts](stale-drafts.md)) was not among those that the client tries again.

## Fix

It is, and the client ends with its usual advice if the disk stays away.

## Test

`TestAnUnknownOutcomeIsTriedAgain`.

## Cost

None.
