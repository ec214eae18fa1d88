# Readers that had vanished kept their places

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

Twenty readers of a topic came back at another address, and eight got 429 for 947 s.

## Cause

A heartbeat always fits the socket's buffer, and the kernel retries for 15 minutes.

## Fix

The listener ends a connection that has been retransmitting for 45 s with no acknowledgement. `TCP_USER_TIMEOUT` is simpler, but also ends a reader that only pauses with a full window.

## Test

`TestAClientThatVanishesLosesItsConnectionAndASlowOneDoesNot`. It needs the new limit, so the failure before is the acceptance script's.

## Cost

One system call for each TCP connection every 15 s. Other systems than Linux are as before.

## A reader with a full window

A tester found that the first fix missed a client that had stopped reading before it vanished: the kernel then sends probes, and retransmits nothing. Two unanswered probes now count too. They can be two minutes apart, so that case still takes longer than 45 s. The test has such a case, which failed before.
