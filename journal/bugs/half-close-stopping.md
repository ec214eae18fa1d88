# A running node told a publisher that it was stopping

**Found by** a trial of public bug reports (a model).

## How it showed

A client that sent a whole publish and shut down its sending side got 503 `stopping` 20 times of 20, and all 20 blocks were published.

## Cause

net/http cancels a request's context at the end of its input. The handler took any cancellation that a client could still read about for the server's stop.

## Fix

`stopping` now follows from the server's own context. A client that half-closes cannot be told from one that has gone, so a publish goes on for one second after either. That is enough for the answer nearly always. If the block is saved by then the answer has its number, and if not the connection is closed with no answer, which says nothing false. Either way the client counts as not told, so a bare retry is `ambiguous`.

## Test

`TestAPublisherThatHalfClosesIsToldItsNumber`.

## Other options, and wrong guesses

Ignoring the cancellation altogether would leave the drafts and waits of callers that have gone in the node for their whole `wait`. Votes get no extra second, because closing the request is the documented way to end a cast's wait.

## Cost

A publish whose caller has gone stays for one more second.
