# On a stalled disk, a read of the members held up the status

**Found by** the tester of the clients (a model).

## How it showed

`GET /v1/status` took 31 s behind a `PUT` and a `GET` of the members.

## Cause

[answers-memory](answers-memory.md) built all large answers under one lock, and the members wait for a change that is being synced.

## Fix

Each kind of answer has its own lock.

## Test

`TestAnAnswerThatWaitsForTheDiskHoldsUpNoOtherKind`, and the tester's script, which failed before.

## Cost

None.
