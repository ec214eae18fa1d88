# A voter refused casts for seconds after its downlink had recovered

**Found by** the audit's act `links` (a model).

## How it showed

Healthy voters refused 78 of 10,951 casts in one run. That run's record is gone, but the scene `behind` alone failed in the same way in 6 of 32 runs on a busy host. Each time the refusals were 503s of the one voter that it holds at 1 Mbit/s. It was still catching up 5 to 16 s after the link was restored.

## Cause

The node took its downlink for 1 Mbit/s while blocks arrived at 200, and the last blocks waited for that estimate. Arrivals at four times the estimate are to set off a train, but only while half of the trains' budget was left. The long trains that found the fall had used more. So the next train came by the ordinary pause, some 15 s after the last.

## Fix

A downlink that outruns its estimate may use the budget down to 1 MB. Then all 18 runs passed, under a load of 60 on 32 cores, and the voter was ready after 3.3 to 4.1 s.

## Test

`TestADownlinkThatOutrunsItsEstimateIsMeasuredThoughItsFallTookTheLongTrains`.

## Other options, and wrong guesses

The votes' credit was suspected first, but no refusal was a 429. The uplink keeps the old bound: a slow one is full all the time, and would use up what is kept for a fall.

## Cost

Up to 3 MB more of trains after a recovery, within the same budget.
