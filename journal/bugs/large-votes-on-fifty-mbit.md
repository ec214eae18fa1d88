# 5,000 votes of 1 KB a second do not reach a node on 50 Mbit/s (open: they do not fit)

What remained is now a stated limit, with other tests: see [votes-limits](../votes-limits.md).

**Found by** a review of the journal (a model), as lost-9.

## How it showed

Beside a block of 1.5 MB every 3 s, nodes on 50 Mbit/s miss 5% of the votes in a run of 9 s, and 14% in one of 24 s. They count them.

## Cause

A vote of 1,024 bytes takes 1,112 with its signature, and two do not fit in a datagram. 5,000 a second are 44.5 Mbit/s, and about 47 with the datagrams' headers. The blocks are 4 more before any header or redundancy. That is over 50, and votes and blocks are opaque, so they cannot be compressed.

## Fix

None is possible at this load. In runs of 24 s, such nodes got all of 3,500 a second, 99.99% of 4,000, and 95.6% of 4,400.

## Test

`TestFiveThousandLargeVotesASecondReachNodesOnFiftyMbit` is expected to fail.

## Other options, and wrong guesses

4,400 a second might just fit, if a node went on fetching once votes take 70% of its downlink. That was not tried: on 15 Mbit/s the other 30% is what the blocks need.

## Cost

None.
