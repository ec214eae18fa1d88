# A key that was retired at a lagging node's end lost its last blocks

**Found by** [a model that followed the manual](../tried-as-an-operator.md).

**How it showed.** Nodes that lacked the last confirmed blocks never took them.

**Cause.** A named end was the limit even without a seal.

**Fix.** Without a seal, the limit is the higher of the end and what most trusted nodes hold. Those take nothing beyond that either, so the key gains nothing.

**Cost.** To cut such blocks off takes a seal. Without trusted nodes the end stays the limit, with the note `block_excluded`: a peer's later block looks the same as one signed after the retirement.

**Test.** `TestRetiredTooEarlyKeepsWhatTrustedNodesHold`.
