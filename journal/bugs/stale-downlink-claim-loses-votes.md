# Peers kept to a fallen downlink for 15 s after it had recovered

**Found by** an independent tester (a model), on real nodes.

## How it showed

After two dips of its downlink, a node got as few as 11,330 of 40,000 votes on a sound link.

## Cause

A node revised its claimed rates once in 15 s, after a burst of four. A fall took the last token, and the rise waited for the next.

## Fix

A rise needs no token. Falls still do, so they bound how many rises there can be.

## Test

`TestContactsLearnOfEveryRecoveryAtOnce` failed without the fix.

## Cost

A round of pings for each second in which a rate grows by 1.4 times. [The figures](downlink-policer-with-a-small-burst.md#cost) cover this change too.
