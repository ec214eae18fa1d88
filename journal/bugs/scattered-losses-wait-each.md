# Each of several lost blocks was waited for anew

**Found by** the random schedules 19 and 71003794.

## How it showed

Lost blocks of a key lay between blocks that survived. Confirmations resumed after 31 to 34 s, where 30 s are allowed.

## Cause

A loss was carried over to the next hole only if no peer might hold that. A peer whose history has holes may hold anything until it has been asked. The hole was then given 5 s to come, though the peer said no within one.

## Fix

Once a block is lost, the peers are asked about each later hole as soon as none offers it. Only their answers make it lost, as before.

## Test

`TestScatteredLossesAreNamedWithoutAWaitForEach`.

## Cost

None.
