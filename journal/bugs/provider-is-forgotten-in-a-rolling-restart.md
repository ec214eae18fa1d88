# A provider was forgotten in a rolling restart

**Found by** an independent tester (a model).

## How it showed

After the eight holders of its record had restarted, 54 of 79 nodes did not find a running service.

## Cause

Records are only in memory, and were renewed at pauses of up to 10 minutes.

## Fix

A provider asks one holder every 3 s whether it still has the record, and announces itself again if not. All holders cannot restart without that one.
It stops asking once its record has given way to others, so that a popular service does not crowd its holders. Such a service is renewed often anyway.

## Test

`TestRecordsOutlastTheRestartOfAllTheirHolders`. `TestTheProvidersOfAPopularServiceLeaveItsHoldersAlone` checks the bound.

## Other options

Holders that hand records on could list any key. A held session alone would not show a restart for minutes, since pings are that rare.

## Cost

A question every 3 s for each service, and about one handshake a minute. With over 16 providers, only some come back at once, and the rest within 10 minutes.
