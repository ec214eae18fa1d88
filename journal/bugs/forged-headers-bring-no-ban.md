# Some forged headers cost a signature check each, and brought no ban

**Found by** a code review (a model), as a lead.

## How it showed

A stranger sent one forged header of a removed key a hundred times, and the event loop verified it a hundred times.

## Cause

Five places verified a listed header for their own ends, such as moving a base or naming an excluded block, and did not count a forgery against its sender.

## Fix

`genuineFrom` does both, and verifies nothing from a banned peer.

## Test

`TestAForgedHeaderBansItsSenderWhateverItIsOfferedFor`.

## Cost

None.
