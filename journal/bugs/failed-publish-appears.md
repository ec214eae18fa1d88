# A publish that was refused with 500 reached every node after a restart

**Found by** the testers of the core and the chain (models), and a model that tried a public bug report of another system here.

## How it showed

ext4 shut down between the two syncs of a block. The publish got 500 with no number, and after a restart all three nodes held the block.

## Cause

The block was whole on the disk and could not be cut off. The error did not say so.

## Fix

A save that cannot be [taken back](refused-block-uses-number.md) fails with `ErrUnknownOutcome`, or `unknown_outcome` over HTTP, with the block's ID and how to find out. It is never `disk_full`, which promises that nothing was published.

## Test

`TestAPublishThatADeadDiskCannotTakeBackSaysSo`, `TestAnUnknownOutcomeHasItsOwnCodeOverHTTP`, `TestEachFileOperationFailsInTurn`.

## Other options, and wrong guesses

The block can still appear after such an error. The start could drop an own block that the table lacks, but that would lose a confirmed block whenever a table is cut short. Nor would it make the outcome known: a table's write may reach the disk though its sync fails.

The finder's script accepted only that the block is nowhere, though its note proposed this very error. A model that did not write the fix fitted it: it now also accepts `unknown_outcome` with the right number and hash, if all nodes then hold the block and other bytes are refused. The release fails that script, and this code passes it. Some of its runs end early because the file system is still shut down after it is mounted again, which no node can help.

## Cost

Clients have one more error code to know.

## Why the script went on failing

It shows no wrong answer. Alone it passed 14 runs of 14, half of them on `92772d5`. But it mounts its disk where all processes see it, and scripts that
run beside it copy the mount table into namespaces of their own. Such a copy keeps the shut-down file system alive, so the new mount is as dead as the old,
and the node cannot start. One `unshare -m sleep 35` at the right moment reproduces that.
