# A sentry that deferred all blocks had its standby replace a confirmed one

**Found by** the tester of the record (a model).

## How it showed

The standby's status advised to replace a block that four other nodes held, and `replace` went through.

## Cause

My fix of `standby-behind-sentry-cannot-replace.md` took a later block's missing receipts as a sign that the earlier one was unconfirmed. The sentry had deferred the later block too, so nobody else had it.

## Fix

An Objection says if its sender holds the block that was asked about, and only then counts in this way.

## Test

`TestASentryThatDefersAllBlocksDoesNotHaveAConfirmedOneReplaced`.

## Cost

None.
