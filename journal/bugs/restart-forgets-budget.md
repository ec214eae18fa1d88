# A restart made a holder forget its upload budget

**Found by** the tester of late blocks (a model), in random schedules of the simulator.

## How it showed

After their peers had restarted, nodes caught up at 32 KB a second from each, on idle links. In schedule 7200736 at full size, half of the nodes never caught up. The stall also led to a false `lost_block`.

## Cause

The balance was kept only in memory. A start replaced it with a quarter of the store, of which one asker gets half. If the askers are the producers, no new block earns more.

## Fix

The store records the balance in `heads.log`, less what a start brings anyway, and the record is renewed before half of that margin is spent. It counts only up to two copies of the store, since a restored backup has an old one.

## Test

`TestHoldersThatHaveRestartedStillServeTheirStores` had 35 of 60 blocks without the fix. `TestARestartDoesNotBringBackWhatWasSpent` guards the other side. Schedules 7200736 and 210200 at full size now pass.

## Other options, and wrong guesses

The finder tried two: starting with the whole store adds a full copy to the upload at each restart, and letting a read overdraw the budget slows dry holders from 25 to 3 KB a second.

## Cost

One sync each time the balance moves by an eighth of the store plus 1 MiB. A store of an earlier version has no record, so the restart that upgrades it still leaves a quarter.
