# `FuzzUnpack` failed within a minute

**Found by** a tester (a model), by running the project's fuzz test.

## How it showed

A `List` with the flag for a hash, and a hash of zeros, was written back shorter. Nodes came to no harm.

## Cause

The reader did not note that it had taken the hash for absent.

## Fix

It does, as that of `Headers` does.

## Test

The input is in the test's corpus, and failed before.

## Cost

None.
