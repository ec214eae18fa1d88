# Jitter that reorders made a fast link read as a slow one

**Found by** an independent tester (a model), on real processes. `f7e2ce67` has it too.

## How it showed

Five nodes ran on lossless links of 100 Mbit/s, where each packet took 200 to 300 ms on its own. They took their links for 3 to 5 Mbit/s, and blocks took 52 s.
With twice the jitter all publishes timed out, and 6% of the votes were lost. The simulated links had missed it, since their jitter keeps a pair's order.

## Cause

A trace in virtual time, with 100 ms of jitter, showed two causes.

- The message that ends a train overtook part of it. A train of 40 was judged as one of 16, and then as one of 24.
- Independent jitter spreads a train without clumps, which passed for a slow link: 40 datagrams in 100 ms are 4 Mbit/s.

## Fix

- A train that shows reordering is awaited beyond its end, until it is whole or silent.
- The longest time by which a datagram was overtaken counts as the error of the train's duration. It does not if the train is far more even than chance leaves it,
  since a link behind the jitter has then spaced it.
- If that hides the rate in question, the report has no bounds. Such a train does not speak against a suspected fall, and a long one follows.

## Attempts

| attempt | result |
| --- | --- |
| Only wait beyond the end | 100 Mbit/s still reads as 3 to 6, and 30 ms of jitter now lowers it too, to as little as 11. |
| Only count the disorder as error | 17 of 20 runs with 100 or 200 ms still fall. |
| No upper bound from a reordered train | Nothing falls, not even on slow links: 2, 10 and 20 Mbit/s read as 100 in 20 of 20 runs. |
| Add the disorder to the other error | An uplink of 2 Mbit/s with 100 ms of jitter stays at the first guess of 20. The larger of the two errors is enough. |
| No cap on the disorder | A slow downlink draws it out over the whole train, so two trains that met there gave no bound. It is capped at the peer's timeout. |
| The first two parts of the fix without the third | 2 Mbit/s with 200 ms of jitter and a queue of 4 s stayed at 20 in two of four real runs, and one lost 7 votes. Long trains showed the fall, and the short ones after them outvoted it. With the third part, three of three found it and lost none. |

## Test

`TestJitterThatReordersTrainsLowersNoEstimate` failed before. `TestASlowLinkIsFoundThoughItReorders` and
`TestShortTrainsThatJitterHidesDoNotKeepASlowUplinkAtTheFirstGuess` guard against the failed attempts.
In the tester's case the median block takes 1.4 s and the slowest 4.0 s, on busy processors, and no vote is lost.

## Cost

A train that is both reordered and short of a datagram is judged 250 ms later.

Behind such jitter an uplink's estimate stays where it was unless it is far off. With 200 ms and a deep queue, 10 Mbit/s reads as 20, where it read as 2,
and 2 Mbit/s that is configured as 100 can read as 6. `TestAnUplinkBehindHeavyJitterAndADeepQueueIsNotOverrated` shows that, and is expected to fail.
With 30 ms, one of three falls of a shallow uplink from 500 to 30 Mbit/s was not yet found after two blocks, where all had been. That was measured before the third part.

The far end judges an uplink's trains, so peers of earlier releases still lower it.
