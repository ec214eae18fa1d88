# An idle producer counted as active after a restart

**Found by** the tester of the record (a model).

## How it showed

A node was down for over 10 minutes. It spared the backlog of the only active producer, because another had published just before the stop.

## Cause

A block's age leaves out the time for which the store was closed, and activity went by that age.

## Fix

Activity goes by the age and the downtime. A block whose downtime is unknown shows no activity. A sleep that the monotonic clock missed counts too, which has no test.

## Test

`TestABacklogIsSparedOnlyByListedSizesAndBesideAnActiveProducer`.

## Other options, and wrong guesses

Idle uptime was suspected to be lost too. It is part of the downtime, which is the wall time between two runs less what the store's clock counted.

## Cost

None.
