# A growing reserve took a small disk's last byte, and never shrank

**Found by** the tester of the fixes to the store (a model).

## How it showed

A nearly full disk of 32 MB with 70 producers and 64 consumers was upgraded. The reserve grew from 2.5 to 5.1 MB, and a change of members got 507. Deleting all consumers gave no room back.

## Cause

The reserve took whatever was free, and nothing made it smaller. A fix had just doubled it.

## Fix

It leaves 256 KiB, except to regain a size that it has had. One that is over twice its need is made anew.

## Test

`TestTheReserveLeavesRoomAsItGrowsAndShrinksWithItsNeed`.

## Cost

None.
