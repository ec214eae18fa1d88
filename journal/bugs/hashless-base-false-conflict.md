# A replacement at the base named no predecessor

**Found by** the fixer of numbers (a model).

## How it showed

All of a key's blocks had expired, the next was lost, and a node with an empty disk replaced it. Streams reported a conflict for the block before, which was signed once.

## Cause

No signed header that was left showed that block's hash, so the replacement named zeros. Peers knew the hash as that of their base.

## Fix

A node that knows no hash for the number before its block polls its peers, and takes what most of those who know one say. Without a signed header that takes two of them, unless only one answers.

## Test

`TestReplacingTheFirstBlockAfterAHoleAtTheBaseGivesNoFalseConflict`.

## Other options, and wrong guesses

Streams could take zeros for "unknown". An application that checks the links would then get a block that does not follow, with no event before it.

## Cost

One round trip. If every node has pruned several versions of that number, nobody knows a hash, and streams have had a conflict for it anyway.
