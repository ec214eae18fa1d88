# A block was both confirmed and replaced

**Found by** the tester of signers and judges (a model).

## How it showed

A pending block was confirmed while its replacement waited for an outside signer. Both callers got a success, and the confirmed block left the chain.

## Cause

Whether a number may be replaced was decided before the signing, and not again. The same held while the replacement was being saved.

## Fix

A signed draft is placed again before it is saved, and signed again if its predecessor has changed. While a replacement is being saved, nothing from its number on is confirmed.

## Test

`TestABlockIsNotBothConfirmedAndReplaced`, with a slow signer and with a slow disk.

## Cost

A guard has recorded the signature that is thrown away. If the draft is signed again, it refuses, and names the number to replace.
