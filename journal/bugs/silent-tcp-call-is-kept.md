# A call by TCP was kept though nothing answered on it

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

A validator never reached the sentry that replaced a dead one behind a load balancer: 954 s behind nginx. A node whose address changed was deaf for 11 s.

## Cause

A call lived by what was sent on it. The balancer acknowledged the bytes, and every new Hello went into the same connection.

## Fix

A call that has been silent for a second since a handshake's datagram is made anew for the next one. Silence after data proves nothing, since keepalives get no answer.

## Test

`TestACallThatAnswersNoHelloIsMadeAgain`, which failed before. The acceptance script passes with one new connection.

## Cost

A peer that is paused, or drops Hellos for load, is called again at the third Hello of a dial. What waited for the old connection is dropped.

## A slow path

Another tester (a model) found that this fix ended each call just before its answer, where that takes over a second: a validator behind a proxy needed 41 to 77 s for its first peer, and not 3.7 s.
A call that replaces a silent one now waits twice as long, up to 8 s, and an answer takes that back to 1 s. So after a long silence, a replaced machine can be found 8 s later.
`TestACallOnASlowPathGetsItsAnswer` failed before.
