# A block waited unsigned at its producer, for an uplink that had room

**Found by** the tester of late blocks (a model), in random schedules of the simulator.

## How it showed

In schedules 200448 and 77300004 at full size, a dozen publishes queued up during an outage. One block was signed 20 s after its slot, and arrived 1 s later.

## Cause

Each unconfirmed block was taken to need the uplink for 2.5 copies, whatever was really sent. With one peer, or none in reach, that is far too much.

## Fix

The estimate is cut to what really waits in the uplink's queue for pushes. It stays as an upper bound, so that relayed blocks do not hold a producer's own back.

## Test

`TestABurstDoesNotWaitForAnUplinkThatIsIdle`, and both schedules in `TestSchedulesThatWereOnceLate`. `TestABurstOfLargeBlocksWaitsForTheUplinkButNotForEver` keeps its limits, but now fills the uplink itself: its world has no push, so it had asked for a wait behind an idle link.

## Other options, and wrong guesses

The finder tried to clear the estimate at each confirmation, and 1.3 copies. Neither cured it.

## Cost

None.
