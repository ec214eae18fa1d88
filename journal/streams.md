# Streams between peers

## The problem

CometBFT ran over Larkcast but had to keep its own network, because state sync and block sync are requests to one peer. An earlier trial put
quic-go inside the sessions, and showed two things still missing. It slowed readers to protect the downlink, and votes to a downloading home node
went from 31 to 70 ms at p95, and blocks from 360 to as much as 637. And 256 callers could take 1 GiB.

All figures here are real, from `go run ./bench/streams` with ten processes on two cores of a shared machine, unless they say otherwise.
Those of the trial are its own. [The earlier figures](earlier-figures.md#streams-one-topic-and-cometbft) have the final ones.

## Where QUIC goes

| option | outcome |
| --- | --- |
| Inside the sessions | Chosen. Identity, NAT, sentries, bans and the scheduler come with it, for a second encryption and 2.4% more bytes. A Packet leaves one byte of a datagram free, so the envelope cannot grow. |
| On the socket, beside them | In the trial, an upload took votes from 34 to 160 ms at p95, and the node's own blocks from 782 to 958. |
| go-libp2p | 69 more modules, another port, and no priority for blocks. |

## Protecting the downlink

| option | outcome |
| --- | --- |
| Slow the readers, and let flow control slow the senders | The trial. A window of megabytes is still under way when a block begins, and each update of it lets a fast sender burst. |
| The receiver grants a rate, and the sender paces | Chosen. Beside 1 KB blocks, votes to a node that downloads 15 Mbit/s go from 31 to 32 ms at p95. |

The shares were reckoned, and not searched. A lower grant takes a round trip, so a block loses the stream's share of one: half of 40 ms, or 6% of 340.
That is why farther peers get less. The price is throughput: 15 of 50 Mbit/s from 60 ms away, where the trial had 29. Beside large blocks it is 8 to 10,
and probably less than it need be: while the node publishes, QUIC's acknowledgements wait in the last class too. They are encrypted, so the scheduler cannot pick them out.

## What went wrong

- **An upload drew trains.** The estimator measures again when the uplink stays over half full, and a stream keeps it so for good. Votes from that node took
  58 ms at p95 against 33. With streams left out of that sign they took 34. So a link that falls under streams alone is noticed later.
- **Three unread streams blocked their connection.** With 32 KiB a stream and 96 KiB a connection, a server that reads one request at a time would have deadlocked.
  A connection's first window now covers all its streams, which cost half the streams, half their window and half the connections. Each service has its own connection, so one cannot stall another.
- **Windows do not bound memory.** quic-go keeps each frame apart. Frames of 8 bytes made 2 MiB of windows take 51 MB of heap. The meter counts frames from
  QUIC's trace, and said 48. With its limit the heap stayed at 28. Unacknowledged packets are counted too, but no test withholds acknowledgements.
- **A flood made votes take up to 1.9 s at p95, and the first guess was wrong.** It was put down to attackers on the same two cores. Moving them to a core of their
  own (`-others`) made it worse. A profile then showed the keepalive loop spinning: a closed connection fails every call at once, but its context ends only when
  its last packets have left, which a full uplink delays. With that fixed, votes to the node took 113 ms against 112 with no load. Only the benchmark shows this.

## Keepalives

QUIC's own would keep every connection for good. Closing one when the caller has no stream would lose what a slow reader has not yet read. So each end sends a datagram
frame while it has a stream, and the idle timeout does the rest. A caller stops reusing a connection before the listener can have timed out: without that, a dial in that moment hung for 10 s.

## Providers

Gossiping offers in the claims finds only contacts. Records at the closest nodes find a rare service in one lookup, but fail while those nodes run an earlier release,
and can be eclipsed. A search does both. Neither was measured beyond 60 simulated nodes. By arithmetic, a service that 10,000 nodes offer brings each of its eight holders 17 sessions a second.

## Archives

`archive` is off by default, since strangers then spend the node's upload and disk reads. It is a plain service, and the search before a gap does not use it.
That search already reaches the contacts of contacts. To count archives too, its verdict would have to wait for a lookup, sentries would have to pass that on, and any stranger could then hold up a gap by offering the name.

## Not done

- Only [topics](topics.md) gather their packets. For other services each small one is a send. The trial cut a gossip's 375 sends a second to 137 by delaying its flush for 20 ms.
- Nothing is relayed between two nodes that have no session.
- The throughput on a fast or lossy link was not measured again, and the meter's cost not by itself.

## A connection that only its server has given up

After a caller was paused for 10 s, its requests to a service timed out for 30 s. The server had dropped the session and its connections. At the caller the new handshake only gave the old session new keys, so it kept the dead connection.

| option | verdict |
| --- | --- |
| End all connections when a session gets new keys | That also happens when a NAT moves a port, and sound streams would break. Not built. |
| Answer NotListening if the session has no connection | It fails as soon as either end opens one for another service. Not built. |
| **QUIC's stateless reset** | Chosen. quic-go sends none for a packet of up to 42 bytes, and a stream's greeting is shorter. So the keepalive is padded, and a dial sends one after 250 ms. |

On three real nodes the first request after such a pause then took 0.3 s.
