# The repeat of a confirmed publish was told that it was not confirmed

**Found by** the tester of signers and judges (a model).

## How it showed

A standby's block was confirmed. A cut-off primary's failed block of that number arrived later, and from then on the repeat got `ErrRival`.

## Cause

A repeat waited for receipts anew, and failed on any known rival.

## Fix

A block that this run had confirmed, or that a caller has heard to be confirmed, is reported so, unless it has been replaced.

## Test

`TestTheRepeatOfAConfirmedPublishSucceedsThoughARivalHasComeSince`.

## Other options, and wrong guesses

That a later block is confirmed says nothing, since it confirms no contested predecessor. So a block that an earlier run had confirmed after its caller left still gets `ErrRival`, and so does a repeat on another node
(`TestARepeatSucceedsThoughItsBlockWasConfirmedUnheardInAnEarlierRun` is expected to fail).

No rule on that node can close this. Take two runs that differ only in whether the rival's header reached the first node just before its last receipt, or just after, and let that node die.
The other node then holds the same blocks in both, and gets the same receipts. In one the promise demands success, and in the other a failure. Polling the replicas picks success
in both, and so confirms a block that its first caller was told had failed.

## Cost

None.

## How it ended

[A key no longer chooses](../every-version.md). `rival` is gone, so the repeat succeeds on any node, and names the other version.
