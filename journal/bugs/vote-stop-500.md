# A vote that waited while its node stopped got 500

**Found by** the tester of the clients (a model).

## How it showed

It was answered `internal`, where the API promises 503 `stopping`.

## Cause

Only the handler of publishes knew what a cancelled context means.

## Fix

Votes and `POST /v1/ready` share its rule, and so also serve a client that half-closes.

## Test

`TestAVoteThatTheServersEndCutsShortIsAnsweredStopping`.

## Cost

A cast goes on for up to 1 s after its client has gone.
