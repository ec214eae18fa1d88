# A removed key's confirmed rival never reached half of the nodes

**Found by** the tester of the Go API (a model).

## How it showed

A key had number 2 confirmed on both sides of a partition, and was removed before the heal. One side never got the other's block, and said nothing.

## Cause

Of a former producer a node took one version of each number, or the majority's. Witnesses counted only for higher numbers.

## Fix

`chain/witness.go` also counts the chosen peers that list another version of a held number. As many as confirm a block bring it in, until the same deadline.

## Test

`TestBothConfirmedVersionsOfARemovedKeySpread`. `TestOneHolderDoesNotBringInARemovedKeysRival` holds the bound, and passed before.

## Cost

A removed key with `confirmations` accomplices can add rivals for an hour, as it could add blocks.
