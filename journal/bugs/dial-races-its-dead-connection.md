# A dial failed on a connection that had just ended

**Found by** CI, where `TestACallerThatWasPausedIsServedAgainAtOnce` failed once with "it has given the connection up".

**Cause,** by reading: a dial tries again only if its connection's context has ended, and QUIC fails the streams before it ends that.

**Fix:** after an error of the connection, the dial waits for that context.

**Test:** that one. It passed 300 times without the fix, so no test has been seen to fail for this cause.
