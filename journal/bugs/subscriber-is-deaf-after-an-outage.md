# A subscriber was deaf after an outage

**Found by** an independent tester (a model).

## How it showed

After 9 s without a line, subscribers were ready and listed their links, but missed up to 30 of the next 60 messages.

## Cause

Their neighbour had ended the session and its connections. Stateless resets had already made the case pass, but a quiet link drew one only with its next keepalive, up to 10 s later. That is all the time for which a message is offered. And a node that had never listened sent none.

## Fix

The mesh tells its services when a session gets new keys, and each connection of that session then probes. Any node that runs QUIC sends resets.

## Test

`TestAStreamThatThePeerHasForgottenFailsOnceTheSessionIsRenewed`.

## Cost

One small packet for each connection when its session is renewed.
