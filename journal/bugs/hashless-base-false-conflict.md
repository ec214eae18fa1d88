# A replacement at the base named no predecessor

**Found by** the fixer of numbers (a model).

## How it showed

All of a key's blocks had expired, the next was lost, and a node with an empty disk replaced it. Streams reported a conflict for the block before, which was signed once.

## Cause

No signed header that was left showed that block's hash, so the replacement named zeros. Peers knew the hash as that of their base.

## Fix

A peer that is asked for its base, and has a hole there, adds the hash before it to its answer. No signature backs that, so it takes two peers, unless only one answers.
The first fix was a poll, and the bug came back when polls were deleted.

## Test

`TestReplacingTheFirstBlockAfterAHoleAtTheBaseGivesNoFalseConflict`.

## Other options, and wrong guesses

Streams could take zeros for "unknown". An application that checks the links would then get a block that does not follow, with no event before it.

## Cost

Some 35 bytes in answers that are sent anyway. Peers of earlier releases add nothing, so among them the replacement names zeros. If every node has pruned several versions of that number, nobody knows a hash, and streams have had a conflict for it anyway.
