# A retry by ID made a second block on a node that had seen no other signer

**Found by** a tester (a model), with the acceptance script `retry-by-id-doubles-before-the-first-block-spreads`. [The earlier fix](retry-by-id-doubles-after-a-failover.md) had left it.

**How it showed.** A primary was cut off with its first requests pending. A retry on the standby got another number, and streams handed the bytes over twice.

**Cause.** An unknown retried ID was refused only while another node's block was retained.

**Fix.** With a key that is not the node's own, only the node that had an ID's first try may make its block. It remembers the first tries that it refused, and those that a crash cut off once they had a number.
The HTTP API refuses some before it reads the body, so it now calls `Node.AdmitsDraft`.

Refusing only while the key's latest block was not made here would have passed the script. It doubles a request that goes to a standby which is cut off, and then back to the primary.

**Cost.** With such a key, the retry of a first try that never reached the node gets `ambiguous`, and the caller must pass `seq`. So does one whose refusal a restart, or 16,384 later requests, have wiped from memory.

**Test.** `TestRetry_OnlyTheNodeOfTheFirstTryMakesTheBlock`.
