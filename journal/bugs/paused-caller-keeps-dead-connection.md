# A caller kept a connection that its peer had forgotten

**Found by** an independent tester (a model).

## How it showed

After a pause of 9 s, all requests of the next 20 s failed, some with `peer_busy`.

## Cause

The peer had ended the session, and the caller only took new keys. [Stateless resets](../streams.md#a-connection-that-only-its-server-has-given-up) had already made the case pass. Three holes were left:
a connection with 16 streams open sent no probe, it called a silent peer busy, and a connection counted as usable until its context ended, which is after its streams fail.

## Fix

A dial probes before it waits for a stream, and says `peer_busy` only if packets came meanwhile. An eviction, or any error that ends the connection, marks it at once. The retry goes by that mark, so it waits for nothing and cannot lose that race.

## Test

`TestADialLeavesAFullConnectionThatThePeerHasForgotten`, `TestASilentPeerIsNotCalledBusy` and `TestADialPassesOverAConnectionThatIsEnding`.

## Cost

None.
