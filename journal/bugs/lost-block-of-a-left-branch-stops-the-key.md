# A lost block of a branch that the key had left stopped its node from publishing

**Found by** the chain's delivery schedule 503000502 with header switches, one of 2,000 fresh runs. A model traced and fixed it.

**How it showed.** A cut-off node signed 26 to 30, and its disk lost 26. The standby went on from 25, up to 38. After the heal, the first node called 26 lost and refused
new publishes, though their parent would have been 38. One slipped through, since each confirmation cleared the loss until the next search found it again. The callers of 27 to 30 still waited.
Only a replacement of 26 ended that.

**Cause.** A key has one lost predecessor, and any pending block could set it, on whichever branch.

| option | result |
| --- | --- |
| Only a pending block above the node's last confirmation sets it. | Not built. After a failover the standby has the confirmations, so the first node's is still low. |
| It does not count if held headers prove that the key's highest block has another ancestor there. The pending block's callers get `lost_block`. | The key goes on. But 28 and 29 still waited, since only the ends of a branch are asked about. |
| The same, and so do the callers of all pending blocks above it (kept). | All are answered. Of the 1,000 delivery runs that CI has, none changed its verdict. |

**Cost.** The status no longer names such a block, and after a restart its bytes cannot be published again under that number, except as a replacement. It was never confirmed.
If a hole keeps the node from tracing its highest block that far down, the loss stops the key as before.

**Tests.** `TestALostBlockOfAnOvertakenBranchDoesNotStopItsKey`, and the seed.
