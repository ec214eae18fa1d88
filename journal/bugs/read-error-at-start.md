# A read error at a start emptied a good table, and number 1 was signed again

**Found by** a model that tried a public bug report of another system here.

## How it showed

After a kill, reads of one segment and its table gave EIO during one start. On the sound disk 0 of 20 blocks were left, and the next publish was confirmed as number 1.

## Cause

A failed read counted as a file with no records. The start then wrote an empty sealed table over the good one. An unreadable `heads.log` was likewise written over.

## Fix

A segment that was not read to its end is *unread*: it is neither written nor deleted, and each pruning reads it again. If its table is no help either, a node that signs, or that has no confirmations, does not get ready until it can be read. An unreadable journal stops the start.

## Test

`TestFilesThatCannotBeReadAtAStartAreLeftAloneAndReadAgain`, `TestAJournalThatCannotBeReadIsNotWrittenOver`, `TestAProducerWaitsForTheFilesThatItCannotRead`.

## Cost

Availability: if both files are unreadable for good, a producer stays unready until the operator removes them or forces it. An unreadable `heads.log` has to be removed by hand.
