# State sync never found a snapshot

**Found by** the tester of the connector's fixes, a model, on real processes.

## How it showed

With snapshots on two nodes of 18, ten joiners of twelve found none in 240 s.

## Cause

A node that synced kept its first peers.

## Fix

It dials its `rpc_servers` as peers too, and keeps swapping those that supply nothing.

## Test

`TestANodeThatSyncsMakesPeersOfItsServers`, which failed before. The tester's case passes.

## Cost

None.
