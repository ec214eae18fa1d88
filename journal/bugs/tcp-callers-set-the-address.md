# Callers by TCP set a node's UDP address

**Found by** a tester (a model), on real nodes of `dfdd41a6`.

## How it showed

A node with TCP port 443 forwarded to it advertised UDP port 443.

## Cause

Only the reports of peers that the node had called were left out.

## Fix

No report counts that came by TCP.

## Test

`TestWhatCallersByTCPHaveDialedIsNotTheNodesAddress`, which failed before. The acceptance script passes.

## Cost

None.
