# A node behind a deep queue on UDP stayed ready while it was behind

**Found by** a tester, a model, with the acceptance script `slow-downlink-on-udp-stays-ready`. One real node had shown it before.

**How it showed.** At 1 Mbit/s behind a queue of 5 s, a node was ready for 12 to 13.6 s without a block that all its peers held.

**Cause.** Heads and ages wait in the queue behind block data. A node [allows for that on TCP](../tcp.md#ready-and-behind), by timing its Digests. On UDP all tries had one nonce, so an answer did not say which it was for.

**Fix.** The tries of a Digest count up in the nonce's lowest four bits, and the same rule serves both transports. The script's node is now unready after 5.9 s. The lab's listener takes those nonces for one question.

**Cost.** None on the wire: every release echoes the nonce. Where most answers wait over 0.5 s, a node that lacks a block is unready that much sooner, as on TCP.

**Test.** `TestANodeBehindADeepQueueIsUnreadyInTime`.
