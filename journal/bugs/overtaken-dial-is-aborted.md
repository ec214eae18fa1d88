# A dial got ErrAborted from a service that only writes

**Found by** a tester, a model, on real processes of `cdfad283`, with no fault: 53 of 181,614 dials by twelve goroutines to a service that writes 1,000 bytes and closes.

**Cause.** In QUIC a later stream opens all earlier ones. So the service could accept, answer and close a stream before its caller had written the greeting.
That write then failed, and the dial aborted a stream whose answer had arrived.

**Fix.** The peer's answer alone decides a dial. Whatever else fails the greeting, such as an abort or the connection's end, fails the read too.
The accepting side has no such case, since a caller cannot close a stream before it has been greeted.

**Test.** `TestADialHasItsAnswerThoughALaterOneHasOvertakenIt`, in virtual time, failed before. The tester's case now passes, with 28,555 dials. There is no cost.
