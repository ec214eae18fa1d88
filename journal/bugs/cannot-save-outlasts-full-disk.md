# `cannot_save` stayed after the room was back

**Found by** the tester of the operator's tools (a model).

## How it showed

After one publish was refused on a full disk, the note and its critical alert stayed until another block was saved.

## Cause

Only a save cleared the error.

## Fix

From 10 s after the refusal, each pruning tries the disk with that block's size, and clears the error if it works.

## Test

`TestTheErrorOfASaveEndsOnceTheDiskWouldTakeItsBlock`.

## Other options, and wrong guesses

The probe for readiness could clear it, but that tries one byte after a single refusal, which says nothing of the block.

## Cost

The note can outlast the fault by 40 s.
