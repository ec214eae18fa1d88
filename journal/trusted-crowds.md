# Ten thousand callers at a trusted node's start

Made by a model. It follows [lagging-trusted-nodes](lagging-trusted-nodes.md).

## The problem

After 10,000 real nodes restarted, nothing was confirmed for 51 s. The simulator with 1,000 nodes had said that this was mended.
`bench/trusted -restart -callers 10000 -joining 3s -measure 30s` restarts one real trusted node, while seven busy loops leave it an eighth of its core.
The callers are scripted, with the product's handshake and pauses. Twenty dial as producers do. A whole node publishes every 3 s, and needs the trusted node's receipt.

## The roofline

A caller's start costs the trusted node four X25519 operations and a check of a signature, 0.25 ms together, and about eight datagrams each way.
In all it is 0.5 to 0.6 ms, against 1.1 to 1.2 on `dfdd41a6`. Both include the caller's first seconds of idling. An eighth of a core so needs over 40 s for 10,000, and no saving brings that under 20.
What counts is the order. There were two faults in it:

1. The node allowed 700 key exchanges a second, several times what it could do. They filled each turn, and its own blocks waited.
2. A producer's Hello was one among thousands, and had the same chance.

## What each change gains

| real | first confirmation | confirmed in 30 s, of 10 | producers served in 5 s; in 30 s | callers served in 30 s |
| --- | --- | --- | --- | --- |
| `dfdd41a6` | none, none | 0, 0 | 0, 2; 9, 12 | 4,200, 5,300 |
| with the earlier fixes and [summaries](trusted-summaries.md) | 9.1 s | 6 | 0; 7 | 2,700 |
| and key exchanges give way to a queue, and urgent Hellos go first | 2.4, 2.8 s | 10, 10 | 20, 20 | 2,500, 2,200 |
| **and a Cookie allocates little, and callers pause 4 to 8 s after one** | 2.8, 2.2, 2.7 s | 10, 10, 10 | 20, 20, 20 | 2,900, 3,300, 3,200 |
| the same, with callers and producers that dial like `dfdd41a6` | 2.2 s | 10 | 0; 8 | 3,400 |

After the first, those confirmations took 0.1 to 1.1 s. Before the last change, turning Hellos away took over a third of the node's time.

With whole nodes, simulated: among 500 with trusted nodes 60 times slower, those were ready by 15 s after the restart, where none had been after 17.
Real, with 2,000 nodes and these changes: the first confirmation came after 17.7 s. That waited for the producers' own readiness.

Two more changes were not timed. Callers no longer ping the three trusted nodes that they asked at their start and do not keep, which was 1,200 pings a second for each (scaled from the simulator).
And the sessions of a public subnet are counted as they come, and not anew for each handshake and lookup.

## Options that were not built

| option | why not |
| --- | --- |
| Scale the rate of key exchanges by the node's lag | The lag lasts for 4 s, and ordinary blocks cause some. A Hello's own wait tells of the queue at once. |
| Have the trusted node dial the producers | It does not know their addresses, and they may be behind NAT. |
| Have any contact relay a request for a receipt | It needs a contact with a session, which is the same lottery. |
| Leave out the signature on a start's question about keys | It is under 4% of a start. |
| Ask back only some callers | It can miss a block that only a caller holds. |

## Cost

- Other callers get their sessions later than before: about 100 a second on an eighth of a core. Until then they go by their other peers, as with trusted nodes that are down.
- The mark is not authenticated, so a flood can set it. The limits are then those of `dfdd41a6`. It shows an observer that the caller is a producer, a sentry or listed.
- A producer that runs `dfdd41a6` sets no mark, and waits with the crowd.
- A dead caller behind NAT keeps its place for up to six minutes.

## Tests

`TestCrowd_GivesWayToQueuedWorkAndToUrgentCallers`, and those that begin with `TestTrusted_` in `overlay`.
