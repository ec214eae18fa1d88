# The node died when the reader of its log did

**Found by** a trial of public bug reports against this program (a model).

## How it showed

With standard error on a pipe whose reader had exited, the next log line killed the node with SIGPIPE, 3 times of 3. systemd counts that as a clean exit, so `Restart=on-failure` would not have started it again.

## Cause

Go raises SIGPIPE for a broken descriptor 1 or 2 unless the program asks about the signal, even if it was inherited as ignored.

## Fix

`larkcast node` ignores SIGPIPE. A write that fails is counted as the drop `log_line`, with those of [log-stall](log-stall.md). The other commands keep the default, since `larkcast follow | head` should end.

## Test

`TestANodeOutlivesTheReaderOfItsLog` in `cmd/larkcast`. Without the fix the node never gets ready.

## Other options, and wrong guesses

`Restart=always` in the unit would only have turned the crash into a loop of crashes.

## Cost

None.
