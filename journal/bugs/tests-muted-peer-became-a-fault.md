# A test's muted peer became the fault that it denied

**Found by** a developer, a model, with `-race` on overloaded cores.

## How it showed

In 3 of 4 runs, `TestAnAnswerThatWasNotWaitedForReportsNoFault` got an answer which added that no node was in touch.

## Cause

It muted the only peer, so that the block stayed pending, and then loaded the OpenAPI file. That took so long that the peer was suspect, and the answer was right.

## Fix

The peer stays in touch, and its judge defers the block. The assertion is the same.

## Test

That one.

## Cost

None.
