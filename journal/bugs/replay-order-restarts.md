# After 17 restarts, a replay was out of order and the downtime was forgotten

**Found by** the tester of the clients (a model).

## How it showed

A node caught up after some downtime and was restarted 16 more times. Its replay changed from A1 B1 A2 B2 A3 B3 to A1 B1 A2 A3 A4 B2 B3. The same cause made a node in a crash loop believe that it had missed nothing.

## Cause

The store kept the wall clock of its last 16 runs, and the outage fell off that list.

## Fix

At each start the store forgets the runs that saved no held block, which changes no block's downtime, and keeps up to 1,024 others. The format is the same.

## Test

`TestDowntimeAndOrderOutlastManyRestarts`: after 80 restarts an outage of 11 minutes read as 15 s.

## Other options, and wrong guesses

Storing each block's place in its record would be exact without any bound, but needs a new format.

## Cost

One pass over the index at each start. Beyond 1,024 runs that each saved a block which is still held, the oldest are forgotten as before.
