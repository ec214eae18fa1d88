# A replica that got a new key counted twice

**Found by** the tester of the operator's tools (a model).

## How it showed

With `confirmations = 2`, a block was pending with one replica. That node was started again with a new `node.key`, and the block was confirmed with one other copy.

## Cause

Replicas were counted by key.

## Fix

A receipt displaces any from another key at the same address. A replica that has only moved is asked again.

A relayed receipt has no address, so a producer behind sentries or NAT still goes by keys. That is the same limit as [keys being free](../../docs/threat-model.md#what-is-not-defended).

## Test

`TestAReplicaThatGetsANewKeyCountsOnce`.

## Cost

None.
