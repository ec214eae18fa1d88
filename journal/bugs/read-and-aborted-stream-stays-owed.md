# A stream that a service read to its end and then aborted counted as unread

**Found by** a tester, a model, who tried the fix of [lost-last-probe-reports-a-read-stream](lost-last-probe-reports-a-read-stream.md) on real processes.
The caller's `Node.Close` took 2 s and gave `ErrUnacknowledged`, in 4 runs of 4. That fix had stretched this from 30 s after the abort to minutes, since the asks kept the connection.

**Cause.** A reader tells that it has a stream's end by counting one byte more. The list of aborted streams had its own code for that number, without the byte.
After `io.EOF` QUIC sends no STOP_SENDING either, so the writer waited for an end that had been read.

**Fix.** Both lists take the number from `progressOf`.

**Test.** `TestAStreamThatWasReadToItsEndAndThenAbortedIsNotOwed`, in virtual time. Its empty stream failed before. The tester's case passes at both sizes. There is no cost.
