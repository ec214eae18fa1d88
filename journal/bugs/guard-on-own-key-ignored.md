# A guard around the node's own key was dropped

**Found by** the tester of the Go API (a model).

## How it showed

Two nodes shared one guard, and the key was also the first node's own. Number 1 was confirmed twice.

## Cause

The list of keys began with the node's own, and a later signer for the same key was skipped.

## Fix

A signer for the node's own key signs its blocks and votes. Two signers for one key are refused with `ErrInvalid`.

## Test

`TestAGuardAroundTheNodesOwnKeyIsAsked`.

## Other options, and wrong guesses

Refusing the setting would have been simpler, but the changelog recommends it.

## Cost

A program that gives one key twice must drop one.
