# Where the socket and the metrics differed from outside specifications

## The problem

A model's review compared the code with the kernels' manuals and with Prometheus's advice on instrumentation. It showed the first row by running it in namespaces,
and those on units and zeros by a scrape. The others were found by reading.

| mismatch | options | chosen, and why |
| --- | --- | --- |
| A bootstrap address with an IPv6 zone was accepted, and never connected. | Carry the zone; refuse it. | Refuse. Nodes pass addresses on, and a zone means nothing on another host. |
| On macOS a node does not answer from the address that was called. | Packet info; state the limit. | State it. We cannot run that code, and naming one address in `listen` avoids the case. |
| Darwin's `ENOBUFS` counted as `send_error`. | | It is `kernel_queue`, which the alert covers. Compiled, not run. |
| Darwin can refuse a buffer size, which stops the start. | Halve until it fits; fail. | Fail, and name the setting. A quietly smaller buffer would show only as loss, which macOS does not count. |
| `SO_RCVBUFFORCE` was not tried. | | Tried, for both buffers. As root, asking for 5 MiB under a cap of 4 now gives 5. |
| No oldest kernel was stated. | Detect versions; state one. | 5.12, below which the review found that wireguard-go leaves GRO off. We have not run that kernel. |
| IPv6 headers were taken for 28 bytes, and are 48. | By family everywhere; only where a datagram is in hand. | The latter: pacing, and the counts of bytes sent and received. Budgets and trains are reckoned with no address, and stay 1.6% short. |
| One metric mixed bytes with events, and another votes with packets. | Export under both names; move. | Move, with an upgrade step. With both, a sum would still mix units. No shipped alert used a moved series. |
| A cause had no series until it happened, so `increase()` missed its first burst. | Declare each counter as a variable; generate a list from the source. | The list, which a test keeps current. It costs about 170 series a node, and leaves each name at the line that counts it. |
| `head_seq` had a series for each of up to 200,000 producers. | Those furthest behind; the first by key. | The first 1,000 by key. A set that changes with each scrape would make as many series in the end. |
