# A wire that can grow

**Problem.** Versions 1, 2 and 3 each refuse the one before, so each upgrade stops every node together, and no operator can do that with
10,000. Reading the parser showed why no smaller change was possible. It dropped a message with one byte too many, a flag of 2 or an unknown
type, and did so before it noted the sender as heard, so a newer peer would have looked dead. Six messages ended in "the rest of the
datagram". Each handshake datagram had one exact length. The rules that came of this are in [extending the wire](../docs/protocol/extending.md).

## Options

Only the chosen designs were built. The bytes of the others are arithmetic. A shred is 1,219 bytes on an IPv4 link, and an Ack 67.

| need | option | bytes today | verdict |
| --- | --- | --- | --- |
| New fields | **Append them; the message's end says that they are absent** | 0 | Chosen. Fields can only be added, in one order. |
| | A tag on each field, as in Protocol Buffers | about 1 a field: 3 on an Ack, 5 on each vote | It could drop fields too, which a new type also does. |
| Fields after "the rest" | **A length before the data** | 2 on a shred (0.16%), 1 on a short Seek or Offer, 0 on a full filler | Chosen: one rule for all messages. |
| | A length of an extension, before the data | 1 | Saves 0.08%, for a second rule. |
| Fields in list entries | **A second list at the message's end** | 0 | Chosen. It works for votes too. |
| | A length on each entry | 1 or 2 an entry: 2 on a vote of 216 | Paid for ever, for what may never be used. |
| Several messages in a datagram | **The type's top bit says that a length, and another message, follow** | 0 alone; 1 for a rider of up to 128 bytes | Chosen. It leaves 128 types, of which 45 are used. |
| | A length before every message | 1 or 2 on every datagram | Every limit on size would have moved. |
| What a peer understands | **A bit for each type, and 32 for features** | 20 in Welcome and Finish, and for each peer in memory | Chosen. The types come from the registry, so nobody can forget one. |
| | A revision number | 1 | It cannot say that something is retired, or backported. |
| | In the claims of each Ping | 20 a ping | Unknown until the first ping, and paid again and again. |

An Ack that rides costs 14 bytes in place of 67, and no packet.

Three things were easy to miss:

- **The Hello bounds every later Welcome.** No answer to an unproven address may be longer than its cause, and an old node's Hello is what it is.
  So it grew from 201 to 256 bytes, which leaves 35. Beyond that a responder can send a Cookie first, which today's nodes already follow.
  A handshake is now 662 bytes, from 567.
- **The padding is now the first Noise payload.** It was ignored. Now it is hashed, so an offer that a later release puts there cannot be stripped.
- **A longer Cookie would have overwritten the Hello's ephemeral key,** because the copy was bounded only by the exact length.

An unknown refusal was to be read as *absent*, which gives its sender the most strikes at once. It is now read as *busy*.

## Cost in time

Real, one core of a busy AMD EPYC, medians of 30 alternating runs of `BenchmarkCodec` and `BenchmarkSealAndOpen`. Two such series differed by up to half,
so only the differences within one mean anything.

| ns to write and read | before | after | after, with integers coded in place |
| --- | --- | --- | --- |
| a shred | 156 | 175 | 191 |
| an Ack | 180 | 192 | 181 |
| a manifest | 1,289 | 1,189 | 1,114 |
| five votes | 2,369 | 2,471 | 2,434 |
| a shred, sealed and opened | 1,797 | 1,740 | 1,759 |
| a shred with an Ack riding | | 398 | 393 |
| a shred with an unknown field and an unknown rider | | 300 | 313 |

A shred cost 20 to 40 ns more in each of three series, which is about 2% of sealing and opening it and could not be seen there. A rider costs what it costs alone.
Skipping allocates nothing. The last column tried to win the 30 ns back by not copying each integer through a buffer. It gained nothing that stood out of the noise, and was dropped.
At first votes seemed 14 to 70% slower. That went away when the benchmark's binary was built without the network tests, whose imports probably give the collector more to scan.

Simulated `larkspur`, 300 nodes, 18 s, seeds 1 to 3:

| | before | after |
| --- | --- | --- |
| p95, s | 0.400, 0.395, 0.419 | 0.400, 0.398, 0.418 |
| mean upload, in block sizes | 1.431, 1.424, 1.433 | 1.431, 1.427, 1.440 |
| votes' p95, s | 0.384, 0.376, 0.404 | 0.384, 0.380, 0.404 |

## Testing a release that does not exist

The test wraps `session.Crypto` on every other node, so the product has no branch for it. The wrapper lengthens all three handshake messages, and adds a field and a new message
to every datagram that has the room, for old peers too. It decodes its peers' additions with the real coder. With 80 simulated nodes, all 237 blocks and 35,550 votes
that were due arrived, while 61,326 messages and 66,535 fields were skipped. Six real nodes on loopback do the same.

The first version asserted that no score fell, and failed with 9 lowered scores. With no later node at all there were 14: on links with no loss, the audit blames some
honest delegates of 200 KB blocks. The cause was not traced. So the test now runs a twin whose datagrams are as long but hold nothing unknown, and every node's score of every peer must be
the same in both. It fails if a skip blames its sender, and if trailing bytes are refused as they were.

## What still needs care

A new header version or kind of vote cannot pass through an old node, so it must wait until the nodes are upgraded, though they need not stop together.
A new field does not cross an old relay. Carrying it blindly was rejected: it would make every relay forward bytes that it cannot check.
