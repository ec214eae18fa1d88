# An objection to a failed block let its confirmed rival be replaced

**Found by** the tester of a key's numbers (a model).

## How it showed

A cut-off primary's only peer rejected its block, and the standby's was confirmed. After the heal the primary's status still advised to replace that number, and `replace` succeeded.

## Cause

An objection from before the rival was known went on counting.

## Fix

An objection to an original counts only while each held rival has had one too.

## Test

`TestAnObjectionToAFailedBlockDoesNotHaveItsConfirmedRivalReplaced`.

## Cost

None.
