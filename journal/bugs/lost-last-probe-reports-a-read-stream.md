# One lost datagram made a stop report a stream that had been read

**Found by** a tester, a model, on real processes of `cdfad283`. After a request and its answer under 10% loss, and 35 s without loss, `Node.Close` gave `ErrUnacknowledged` in 4 of 30 pairs.

**Cause.** The reader tells in one unreliable datagram that it has closed its last stream. With no stream open neither end sent anything more,
so the connection timed out, and the writer counted the stream as unread.

**Fix.** An end that would wait for a stream at a stop also asks about it at each keepalive. A connection still ends after five minutes without use.

**Test.** `TestAStreamThatWasReadDoesNotCountThoughItsReadersLastProbeWasLost`, in virtual time, failed before. The tester's case now passes in 30 of 30 pairs.

**Cost.** Two small datagrams every 10 s while a closed stream is unread. If the peer has died, its connection ends up to 10 s later.
An outage that covers the reader's close and outlasts the connection still gives the error, which is then true to its words: the peer may not have read the stream.
