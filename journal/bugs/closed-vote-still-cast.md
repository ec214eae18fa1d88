# A vote was cast after its client had closed the request

**Found by** the tester of the clients (a model).

## How it showed

A vote waited for credit, its client gave up, and the vote went out 0.4 s later.

## Cause

The fix of [vote-stop-500](vote-stop-500.md) let a cast linger as a publish does, against the manual, which names closing as the way to wait less.

## Fix

A cast ends with its request, and only the answer depends on who ended it.

## Test

`TestAVoteIsNotCastOnceItsClientHasClosedTheRequest`.

## Cost

None.
