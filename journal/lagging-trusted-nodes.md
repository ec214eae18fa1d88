# Trusted nodes that lag

## The problem

After 10,000 real nodes restarted, no publish was confirmed for 51 s. Receipts need the block, and the five trusted nodes took 7 to 30 s to get each one.
The simulator shows the same with 1,000 nodes that all restart, blocks of 150 KB, and trusted nodes that are 30 times slower: the worst confirmation took 19.8 s.

## Where a trusted node's time went

A log of its turns showed what the counts of messages had hidden. The work that is needed is about 8 s: a handshake and six questions for each caller. It did twice that.

- One turn took 4.4 s, for key exchanges whose callers had given up. Old Hellos were dropped only from a lag of 0.5 s on, and a node that has just started has measured none.
- Its first 200 callers had each repeated their Digest seven times, and their signed question five times. It answered every copy.
- A caller that found it unready or silent turned to the next one as well, and went on dialing all five for 30 s after its start.

## Options

| change | worst confirmation |
| --- | --- |
| None | 19.8 s |
| A lagging node fills its place (trial) | 13.7 s |
| Callers poll by its lag (trial) | 12.5 s |
| Both | 12.4 s |
| It asks back only 128 callers (trial; it can miss a block that only a caller holds) | 16.3 s |
| Both of the first two, few old Hellos whatever the lag, stale polls dropped, no dials that nothing waits for, and a busy node fills its place (kept) | 1.7 s, and 1.6 s with another seed |

The last four were measured only together. What callers do is not enough: they learn of the lag from the first answer, which is what is late. Dropping stale polls also works against callers that run `dfdd41a6`.

The trial put off every question to a lagging node by 12 lags. That would have slowed the pages of the list of seals, for which a start waits only 5 s. Only routine polls wait that long now, and repeats wait two lags.

## Cost

A trusted node that lags is polled up to 15 s apart, and is not replaced. So it protects less against contacts that withhold blocks; one without lag is polled as before.
One that dies just after sending a Cookie keeps its place for 15 s. In that run the trusted nodes themselves are still ready 2 to 4 s later than promised.

## Tests

`TestATrustedNodeThatLagsDrawsNoCallsToTheOthers`, `TestATrustedNodeIsDialedOnlyWhileSomethingWaitsForIt`, `TestAListedNodeShedsOnlyItsCallersStalePolls`, `TestACrowdOfOldHellosGetsFewKeyExchangesBeforeAnyLagShows`.
