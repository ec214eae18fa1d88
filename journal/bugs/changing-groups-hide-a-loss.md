# Changing groups hid a loss from a lasting stream

**Found by** an independent tester (a model), on real nodes.

## How it showed

Beside a stream of group 0, another changed its group every 3 s. A voter was cut off for 55 s. Up to 9 of 11 lasting streams had no report 35 s after its return.

## Cause

A node asked a holder about at most eight stretches with the same groups, so the latest page shrank from 4.5 minutes to 34 s.

## Fix

The eighth want covers the rest of the page, with the groups that were read throughout. Its answer can raise a doubt or a count, and the hearing then asks with the exact groups. A narrow voter's own counts now cover the whole page too.

Asking for every stretch would be as complete, at up to eight times the requests.

## Test

`TestAccounts_ChangingGroupsHidesNoLoss` failed without the fix.

## Cost

No more requests. One answer is up to 400 bytes longer.
