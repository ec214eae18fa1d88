# After a long outage, nodes with empty disks were called late

**Found by** earlier work, which stated it as a limit; judged a bug by the reviewer of the record (a model).

## How it showed

59 of 61 nodes were down for an hour, the bootstrap node among them. 49 came back with empty disks. Of the next 10, three were not called within 8 s.

## Cause

The pause between calls grows with the caller's peers, on the assumption that they are calling too. Peers with empty disks know no address to call.

## Fix

Only peers that were met before the loss, or within 15 s of it, lengthen the pause. The 15 s are for a caller that has itself restarted.

## Test

`TestANodeThatLostItsDiskIsCalledThoughManyOthersCameBackFirst`. Shown in virtual time only.

## Cost

A node with no such peer left calls each dead address every 2 or 3 s for a day, within the old limit of 32 Hellos a second.
