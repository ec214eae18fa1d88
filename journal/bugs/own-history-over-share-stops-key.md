# A key with no room for its earlier blocks got `busy` without end

**Found by** the tester of these fixes (a model).

## How it showed

A validator came back on a disk whose share was smaller than its retained history, and was listed. Every publish got 429, while the node said that it was ready.

## Cause

Since `listed-late-builds-on-replaced.md` the key waits for its own blocks, and those waited for room.

## The first fix

Publishes get `not_ready`, and the error names the disk. A start with the key already listed waits in the same way.

## Other options, and wrong guesses

Signing anyway, as the release did, can name a replaced version. So the tester's script, which wants a success, still fails. The release gained little: ten seconds after its one block of 4 bytes, it refused those of the usual size with `disk_full`, since the history had filled the share.

## A second attempt

The fixer of the store (a model) let such a key sign once a poll had shown that all peers stand by one version of its last block. It then named a replacement that it did not hold, as it should.
But in `TestAKeyWithNoRoomForItsEarlierBlocksPublishesOneThatFits` the 100 bytes only got `disk_full` in place of `not_ready`: the history had taken 12.6 MB of a share of 11.8 MB.
Without that leeway for holes, less than one usual block would be left. Room that is kept free of history only puts the refusal off, since the share is too small for the key's rate, and
blocks beyond the share would let one key take over half of the disk. That gain was not worth a new way to sign, so the change was undone.

## The fix

Since [a key need not choose](../every-version.md) among versions, it can sign on its highest header alone. So it stops waiting once its share keeps its blocks out.
A request that could be a retry of one of those blocks is still refused, unless it has a number.

That alone gave `disk_full` again: blocks 1 to 11 and 30 had filled the share. Keeping a block's room free of catch-up would undo the leeway that lets a hole
be filled, on which a consumer depends. So the leeway now goes both ways: a block of the node's own key, above the hole, may exceed the share by a quarter of the bytes below it.
The blocks above the hole still cannot exceed the share by themselves, and no other node's key gains anything.

The tests are `TestAKeyWithNoRoomForItsEarlierBlocksPublishesOneThatFits` and `TestAKeyWithNoRoomForItsEarlierBlocksLeavesRoomForOtherKeys`.

## Cost

A share that is too small for the key's rate still ends in `disk_full`, a few blocks later. A start with the key already listed still waits for its history, as readiness promises.
