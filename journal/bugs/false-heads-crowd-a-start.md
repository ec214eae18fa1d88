# False heads of many producers stopped a start for good

**Found by** a code review (a model), as a lead.

## How it showed

With 10,000 listed producers, 21 strangers each claimed a block of every one. The node never asked the honest peers that it met afterwards, and stayed unready.

## Cause

From 200,000 claims on, a start asked no new peer until the table had shrunk. Claims that nobody serves never leave it.

## Fix

Once nothing has been served for 5 s, a start asks a panel of further peers, the chosen ones first. Strangers already get only 64 claims each in a crowded table.

## Test

`TestFalseHeadsOfManyProducersDoNotStopAStart`. At the real size it failed in the same way but took 47 s, so it lowers the bound.

## Cost

Hostile contacts can grow the table by one claim for each producer each.
