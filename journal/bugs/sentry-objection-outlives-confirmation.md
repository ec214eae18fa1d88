# A sentry's objection outlived the confirmation that disproved it

**Found by** the tester of a key's numbers (a model).

## How it showed

Only a standby's sentry rejected a confirmed block. After a cut of 5 s the standby's status named that block as rejected for good, and `replace` of it succeeded.

## Cause

The objection counted once a later block had gone 1.6 s without receipts, and nothing took it back.

## Fix

It counts only above the highest confirmed number, and ends when a later block is confirmed. And the sentry must be [in touch](one-sentry-standby-cannot-replace.md).

## Test

`TestOneSentrysObjectionDoesNotHaveAConfirmedBlockReplaced`.

## Cost

None.
