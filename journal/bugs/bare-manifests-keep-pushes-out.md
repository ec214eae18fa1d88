# Manifests without shreds made a node decline live pushes

**Found by** a reviewer of the code (a model).

## How it showed

After 64 manifests of 1.5 MB blocks that the node lacked, it declined the push of that producer's next block. Any peer can replay such manifests.

## Cause

An assembly counts with its block's full size from its first manifest, and the first to come kept the room.

## Fix

A newer block takes the room of the emptiest assembly, if at most an eighth of that has come.

## Test

`TestBareManifestsDoNotKeepALivePushOut`.

## Cost

What had come of the dropped block is fetched again.
