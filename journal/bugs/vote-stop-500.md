# A vote that waited while its node stopped got 500

**Found by** the tester of the clients (a model).

## How it showed

It was answered `internal`, where the API promises 503 `stopping`.

## Cause

Only the handler of publishes knew what a cancelled context means.

## Fix

A vote is answered `stopping` if the server has ended, and `busy` if its client has closed its side. `POST /v1/ready` shares the rule of publishes.

## Test

`TestAVoteThatTheServersEndCutsShortIsAnsweredStopping`.

## Other options, and wrong guesses

The first fix gave votes the second that publishes linger: see [closed-vote-still-cast](closed-vote-still-cast.md).

## Cost

None.
