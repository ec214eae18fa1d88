# After a failover, a key built on its failed block, and the confirmed one left the chain

**Found by** the tester of signers and judges (a model).

## How it showed

A primary that had been cut off got `ErrRival`, and published again at once. The new block named the failed one, so every replay delivered that. In a second script a third node with the key, which had signed neither version, did the same.

## Cause

The publish fails on the rival's header, before its body has come, and only a higher number made the key wait. And of two saved versions a node named the last, which is right only if the first is its own.

## Fix

`chain/tip.go`: if the highest number has several known versions and none is known to stand, the key asks its contacts and waits for its blocks. Peers list versions in the order of their saves, so the first is the one that they give receipts for. The next block names the one that most have first.

## Test

`TestAPublishRightAfterARivalErrorBuildsOnTheConfirmedBlock` and `TestASecondStandbyBuildsOnTheConfirmedBlock`.

## Other options, and wrong guesses

Naming the first saved version unless the node signed it needs a record of what it signed, and is wrong for a standby that was cut off with the primary. It was not built.

## Cost

One round of questions before the first publish after a conflict: a round trip, or up to 5 s with silent contacts.
