# Acknowledgements got 507 while another program kept the disk full

**Found by** a fixer of the store (a model), as what was left of [the draining reserve](reserve-leaks-away.md).

## How it showed

On ext4, beside a program that wrote without a pause, 270 of 300 acknowledgements got 507. So did the deletion of a consumer.

## Cause

The journal needs new room to grow and to be replaced. The node freed its reserve for that, and the other program took the room first.

## Fix

None. It is open: one attempt cured it, caused two worse bugs, and was undone before any release.

## Test

`TestAcknowledgingGoesOnWhileAnotherProgramFillsTheDisk` is expected to fail.

## The attempt

Two files, `consumers.a` and `consumers.b`, were filled ahead. If the journal found no room, the consumers were written over one of them, in turn. Such a state was in force beside the journal's snapshot whose checksum it named. In the same case all 300 acknowledgements and the deletion succeeded, and outlasted five restarts. It also passed tests that failed each file operation in turn and cut the power at each step.

The tester of the store (a model) then found that [the files could take the whole reserve](fallback-eats-reserve.md), and that [a stale one could delete a live consumer](going-back-loses-fallback-acks.md). A deleted consumer releases its blocks, which is worse than a clear 507. The files also took 1.2 KB for each pair of a consumer and a producer: 77 MB for 64 and 1,000.

## Other options, and wrong guesses

The attempt's tests never opened a folder that the earlier release had written last, and both bugs showed on one.

Room that is allocated inside the journal runs out, and replacing the journal then needs a second file. A file system that copies on write has no way to hold room at all.

Two more ways were weighed, and not built. Writing the journal over the reserve and renaming that frees nothing, but lasts only until the padding is used up, after about a thousand acknowledgements.
Two padded files in turn would last, but overwrite a file that a running backup may be reading. A torn snapshot there is worse than a 507.

## Cost

Acknowledgements and changes of consumers get 507 until there is room. Nothing is lost.
