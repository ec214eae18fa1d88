# Large votes were lost long after an uplink fell

**Found by** an independent tester (a model), on real nodes.

## How it showed

An uplink fell from 5 to 0.3 Mbit/s under two votes of 32 KB a second. Votes that were accepted 25 s later still reached nobody.

## Cause

Copies kept the modem full. The receiver timed its wants by the claimed uplink, and asked after each part for all that still waited. The voter took each vote's time on the link for a timeout, and sent it whole to another first hop.
It never saw a congestion, since a few large misses are too far apart to add up.

## Fix

The receiver goes by the parts' measured spacing. The sender repeats only the last part while that is missing, and a further try is that part alone: it draws an ack or a want once the modem has drained.
A late ack of a large vote shows a congestion, in which such votes go one at a time.

In the simulator no run lost a vote in a fall from 5 to 0.3 or from 10 to 0.5 Mbit/s. The spacing alone, as the tester proposed, cut the repeated parts to a fifth and still lost 29% of the pairs.

From 3 to 0.15 Mbit/s, 5 of 60 seeds still lose votes. These did not help there:

| attempt | seeds that lose votes |
| --- | --- |
| Try the same first hop again while it is heard (`large-votes-same-hop`) | 3 of 30, beside 2 |
| Take two missed tries for a congestion (`large-votes-stalled`) | 10 of 60 |
| Refuse casts while a vote is stranded | 6 of 60, beside 5 |

## Test

`TestLargeVotes_OutlastAFallOfTheUplink` failed without the fix. `TestLargeVotes_OutlastAFallToTheLeastUplink` is marked as open.

## Cost

A second try of a large vote, and the loss of its last parts, take one more round trip. An unfinished vote is kept for up to 5 s, in place of 2.5.
