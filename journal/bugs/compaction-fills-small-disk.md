# Removing a key from a full node freed no room

**Found by** the tester of the operator's tools (a model).

## How it showed

Three producers filled a volume of 128 MiB, and one key was removed. The store grew, the volume's free space fell to 0.26 MB, and the node saved nothing more. With five equal producers no byte was freed, on any disk.

## Cause

A segment could be twice the margin that blocks leave on the disk, so its copy did not fit. The part that did fit was kept, which used up the margin. And a segment was copied only once a quarter of it had gone.

## Fix

A segment is no larger than the margin, and is copied only if the disk has room for all that remains in it. A nearly full store also copies segments of which a 32nd has gone, if that at least doubles its free room.

## Test

`TestTheExpiryOfOneOfSeveralEqualKeysMakesRoomOnAFullDisk`, `TestACompactionThatCannotFinishTakesNoRoom`.

## Other options, and wrong guesses

Doubling the margin would take a sixteenth of the room from every small disk. The larger segments of earlier releases may not fit the margin. They are copied once others have made room, or go when their blocks expire.

## Cost

A disk under 1 GiB has up to twice as many segments. A nearly full store may copy 31 bytes for each that it frees.
