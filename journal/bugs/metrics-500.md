# Two notes with one code made /metrics answer 500

**Found by** the tester of the operator's tools (a model).

## How it showed

After a partial restore gave two `damaged_file` notes, every scrape got 500 and no metric, so `LarkcastDown` fired for a node that was up and ready.

## Cause

`larkcast_note{code}` was emitted once for each note, and codes repeat. The registry refuses a series that comes twice, and promhttp's default then fails the whole scrape.

## Fix

Each code is emitted once, and the handler goes on past a bad series. While there: scrapes need no token and each took a turn of the event loop, so those that overlap now share one snapshot, and an answer gets 20 s to be read.

## Test

`TestAStatusBecomesWellFormedMetrics`, whose status now has two notes of one code.

## Other options, and wrong guesses

The note's text as a second label would make the series distinct, and give Prometheus a new series for each wording. `MaxRequestsInFlight` would bound the scrapes too, but lets stalled readers turn the real scraper away.

## Cost

None.
