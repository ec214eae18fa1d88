# An answer was held until the service had read its request

**Found by** an independent tester (a model), on real processes.

## How it showed

A service answered a request of 100 KB, ended its writing and read no more. The HTTP caller got the answer only when `wait` ended.

## Cause

The handler waited for its writer.

## Fix

The answer goes at once, and the request is written on until `wait` ends. If some is left then, the stream is aborted. Closing it with the answer was tried first and dropped: a service that reads on would take half a request for the whole.

## Test

`TestAnEarlyAnswerComesAtOnceAndItsRequestStillArrivesWhole`.

## Cost

Such a request stays in memory for up to `wait`, after its call has ended.
