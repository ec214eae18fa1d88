# A restarting provider said that it had no such service

**Found by** an independent tester (a model).

## How it showed

While a node took 10 s to stop, its callers got 404 `no_service`.

## Cause

Its services close before the node does, and open after it has started.

## Fix

`Config.Services` names the services that a program will listen for, and the command sets it. While such a one has no listener, its callers get `peer_busy`.

## Test

`TestAnExpectedServiceIsBusyWhileItHasNoListener`.

## Other options

Closing the services last would have left the same gap at the start.

## Cost

One more field.
