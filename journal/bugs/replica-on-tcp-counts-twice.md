# A replica that came back with a new key and a new port counted twice

**Found by** a tester (a model), with the acceptance script `replica-on-tcp-counts-twice`. The case with a new address was [known](relayed-replica-counts-twice.md).

**How it showed.** A publish was pending with two copies of three. One replica, on TCP, lost its folder and came back with a new key. The answer was 200.

**Cause.** A machine was known by its address and port, and a caller's port by TCP is new with each connection. A router's mapping or a new lease does the same.

**Fix.** Receipts count together only if each replica's key was in use before the salt was drawn. The rounds of stand-ins had that rule already.
A producer knows when it met its contacts, and a relay adds for how long it has known the replica. If newer keys would complete the count, the producer draws a new salt, which a machine's old key cannot answer.

| other option | why not |
| --- | --- |
| Know a caller by the port on which it claims to listen. | Two nodes behind one router with the default port would count once for good. It misses a new address, and `dfdd41a6` claims no port. |
| The replica gives the age of its store. | It misses a new key on a kept store, and replicas of `dfdd41a6`. |
| Drop the older receipts whenever a new key answers. | [Tried before](relayed-receipts-never-add-up.md). Here it happens only when that would end the wait, and not in the first 400 ms, so keys that only claim to be new delay no sound publish. |

Receipts also echo 27 bits of the salt. So [a body whose bytes are all alike](full-contacts-strand-a-nat-producer.md) now gets stand-ins too.

**Cost.** Four bytes on a receipt, and up to five more on a relayed one. `dfdd41a6` skips both. A block that needs a replica which the producer met only after the publish takes one more round trip, and 400 ms in all at least.
Its earlier replicas must then answer again, so it stays pending while one of them is down.

**Left.** A relay that runs `dfdd41a6` does not say how long it has known a key. Beyond it, only the place tells two keys of one machine apart.

**Tests.** `TestReceipts_NewKeyAtNewAddressCountsOnce` and `TestStandInsConfirmABlockWhoseBytesAreAllAlike`.
