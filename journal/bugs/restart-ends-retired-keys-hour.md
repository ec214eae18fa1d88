# A restart ended a retired key's hour for witnesses

**Found by** an independent tester (a model), on real processes.

## How it showed

A key had forked at block 4, with both versions confirmed, and was retired at 5. Five nodes restarted, and the two holders of the first version then returned. It never reached the five.

## Cause

The deadline was stored, recalled and assumed at a start only for former keys.

## Fix

All three hold for retired keys too.

## Test

`TestARestartNeitherEndsNorRenewsARetiredKeysTimeForWitnesses`.

## Cost

What a node saves of a retired key after its retirement counts against the [pool of former keys](../disk-shares.md).
