# Behind a new sentry, a key's expired blocks were called lost

**Found by** the tester of the operator's tools (a model).

## How it showed

A validator was out of the list while its blocks expired and two nodes joined. It came back on a new disk behind one of those, got `lost_block` for block 1, and was told to sign it again.

## Cause

With no later block, those who say that a block has expired must outnumber those who never saw it by three to one. A key's own node is exempt, since it cannot wait for its own next block. Its sentry was not.

## Fix

The exemption covers every key that the node tracks. And a sentry does not report that nobody has a block while its base may be about to move.

## Test

`TestANewSentryDoesNotCallItsValidatorsExpiredBlocksLost`.

## Cost

None.
