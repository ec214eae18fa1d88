# A standby replaced a confirmed block below a rejected one

**Found by** the tester of a key's numbers (a model).

## How it showed

One relay of five refused a confirmed block, and all rejected the next. After a failover the status named the confirmed block as rejected, and `replace` of it succeeded.

## Cause

The standby asked only for the receipts of the key's last block, which could never be confirmed.

## Fix

It asks for the receipts of the very block, when a peer objects to it and before it replaces it. The status also leaves out blocks that an earlier run had confirmed.

## Test

`TestAStandbyDoesNotReplaceAConfirmedBlockBelowARejectedOne`.

## Cost

None.
