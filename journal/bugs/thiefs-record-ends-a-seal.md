# A thief's header stood for the end of a seal that named none

**Found by** a model that read how a start waits for the trusted nodes' seals.

## Cause

A start saved no block until the trusted nodes had answered, but it kept any signed header as its key's latest. Where a seal names no end, the latest header is the end. So a thief who sent a Record in the first second named his own block.

## Fix

Headers from peers wait for the seals as blocks do, by all three ways in which they come: a Record, a screened header of a tracked key, and the proof of a base. Dropping them would have been shorter, but a Record is sent only once,
and a restored producer relies on it. A header of a key that the node itself signs with is still kept at once, since it uses up a number.

## Tests

`AThiefsRecordGivesAJoinerNoEndForASealWithoutOne` and `ARecordThatComesWhileSealsAreAwaitedIsKeptAfterwards`.
