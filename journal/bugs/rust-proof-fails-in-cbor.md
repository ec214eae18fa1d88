# A large vote's proof did not survive CBOR

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

A `Proof` of a vote of 4,000 bytes could be written with ciborium, and not read.

## Cause

It asked for a borrowed string, which that format lends only up to 4 KiB.

## Fix

It asks for an owned one. JSON still makes no copy.

## Test

`the_proof_of_the_largest_vote_survives_cbor`, which failed before.

## Cost

None.
