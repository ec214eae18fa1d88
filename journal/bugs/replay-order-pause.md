# After a pause, a replay was out of order across producers

**Found by** the tester of the clients (a model).

## How it showed

Two producers published in turns, a second apart, while a reader's node was stopped for 16 s. Its replay was A2 A3 … A9 B2 B3 …: B2 came after a block that was published 13 s later.

## Cause

Pushes that had waited in the socket were taken as published when they were read. A block's age errs on the young side on purpose, for retention, so the peers' true ages never corrected it, and the order went by that age.

## Fix

A block was published before any message that names it arrived. If such a message waited 250 ms or more in the socket, the difference goes into the block's downtime, which counts for the order and not for retention.

## Test

`TestAPushThatWaitedInTheSocketKeepsItsPlaceInTheOrder`.

## Other options, and wrong guesses

The proposal was to store the latency meter's estimate. That rests on peers' stamps, and a small block has one or two witnesses, so one liar could reorder it, and the downtime is passed on to other nodes. The socket's own timestamp needs no trust.

## Cost

None. Only Linux reports the wait in the socket.
