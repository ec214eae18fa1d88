# A full log pipe stopped the event loop

**Found by** earlier testers (models).

## How it showed

With the pipe of standard error full, the first warning stopped the node: it saved no more blocks and `/readyz` did not answer, until the pipe was read.

## Cause

The core called the `slog` handler on the event loop, and the handler wrote to the pipe. An application's own `Config.Logger` could do the same.

## Fix

`logqueue` stands in front of every logger, in the library and not only in the command. Up to 4,096 records wait, and a goroutine writes them in order. Later ones are dropped and counted (`log_line`), and the log gets their number once it moves again. `Start` and `Close` wait a second at most for the queue. The goroutine runs only while records wait, so there is nothing to close.

## Test

`TestANodeWhoseLogHasStalledStartsPublishesAndStops`, which hung for its whole 30 s before, and the tests of `logqueue`.

## Other options, and wrong guesses

Weighed and not built: a queue of formatted bytes in the command would leave a Go application's handler on the event loop. A non-blocking descriptor 2 is shared with the parent's other children, and cuts lines in half.

## Cost

A crash can lose the last few log lines. With a stalled log, a start takes 1 s longer and a stop up to 2 s. Records are formatted later, so logged values must not change afterwards; all calls were read for that.
