# A sentry's objection outlived the confirmation that disproved it

**Found by** the tester of a key's numbers (a model).

## How it showed

Only a standby's sentry rejected a confirmed block. After a cut of 5 s the standby's status named that block as rejected for good, and `replace` of it succeeded.

## Cause

The objection counted once a later block had gone 1.6 s without receipts, and nothing took it back.

## Fix

It counts only above the highest confirmed number, and ends when a later block is confirmed. And it must come from beyond the sentry, which may be cut off, unless that has no contact.

## Test

`TestOneSentrysObjectionDoesNotHaveAConfirmedBlockReplaced`.

## Cost

A block that only a sentry rejects has to be replaced on the node that holds it, or be lost first.
