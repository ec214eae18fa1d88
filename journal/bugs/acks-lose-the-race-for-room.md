# Acknowledgements got 507 while another program kept the disk full

**Found by** a fixer of the store (a model), as what was left of [the draining reserve](reserve-leaks-away.md).

## How it showed

On ext4, beside a program that wrote without a pause, 270 of 300 acknowledgements got 507. So did the deletion of a consumer.

## Cause

The journal needs new room to grow and to be replaced. The node freed its reserve for that, and the other program took the room first.

## Fix

Two files are filled ahead while there are consumers. If the journal finds no room, the consumers are written over one of them, in turn. Such a state names the journal's snapshot, and each later snapshot counts it as done, so it cannot come back for a consumer that was made anew. Each pruning tries to bring the journal up to date. In the same case all 300 acknowledgements and the deletion succeeded, and outlasted five restarts.

## Test

`TestAcknowledgingGoesOnWhileAnotherProgramFillsTheDisk`, `TestEveryConsumerAcknowledgesEveryProducerOnADiskThatStaysFull`, `TestEachFileOperationFailsInTurnOnAFullDisk`, `TestNoPowerCutOnAFullDiskLosesAnAcknowledgement`. The disk in memory now changes the bytes that are overwritten, and can tear them.

## Other options, and wrong guesses

Room that is allocated inside the journal runs out, and replacing the journal then needs a second file. It would also change every write, where these files are written only in place of a 507. A new consumer still needs room: if it were only in these files, their loss would release its blocks. A file system that copies on write has no way to hold room, and answers 507 as before.

## Cost

1.2 KB of disk for each consumer and producer, and at least 8 KiB. A folder of an earlier release gets the files once its disk has room for them.
