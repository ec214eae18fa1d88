# A lone node's backup could need `replace`, which the manual did not say

**Found by** the tester of the operator's tools (a model).

## How it showed

A copy of a running node had a table that named blocks whose bodies it lacked. With no peer to supply them, publishes got `lost_block`.

## Cause

The node is right to keep those numbers. The manual promised that a running node could always be copied.

## Fix

It says to stop a node that has no peers.

## Test

None: only the manual changed.

## Cost

None.
