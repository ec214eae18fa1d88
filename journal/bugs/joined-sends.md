# One refused run of datagrams decided for all peers, or for none

**Found by** earlier testers (models).

## How it showed

One EIO turned the joining of datagrams off until a restart. And a peer with a small MTU had every run to it refused four times before its datagrams left one by one.

## Cause

A refusal is about the route to one host. EIO was remembered for all hosts and for good, and any other error not at all.

## Fix

A host to which a run was refused gets single datagrams for up to 10 s. Up to 4,096 such hosts are remembered.

## Test

`TestARunThatTheKernelRefusesLeavesOneByOne`, which now also looks at what is packed afterwards. It causes the refusal by turning checksums off; a small MTU and EIO take the same path and were not run.

## Other options, and wrong guesses

None.

## Cost

A lookup in an empty map for each run.
