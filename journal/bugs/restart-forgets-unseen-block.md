# After a restart, a retry could make a second block over a hole

**Found by** the tester of signers and judges (a model).

## How it showed

A standby lacked one of its key's blocks, and rightly refused a retry. After a publish with a new ID and a restart, the retry made a second block.

## Cause

My fix of `retry-while-own-blocks-come.md`: at a start, the book took every number up to its highest entry to be accounted for. I had seen that, and thought that a start always fills the hole.

## Fix

An entry says if it was made above a hole, and such entries do not count.

## Test

`TestWhatMayBeARetryWaitsForTheBlocksThatTheNodeHasYetToFetch`.

## Cost

None.
