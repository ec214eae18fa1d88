# Votes that arrive unanswered count as not spread

What this page leaves open has since been fixed: see [votes-counts](../votes-counts.md).

**Found by** a run on real processes. It is still open.

## How it showed

With two nodes and a fault on the other, a voter counted 499 votes as `vote_not_spread`, and all had arrived.

A cut of 9 s in one direction shows the same on real nodes: 104 votes. A pause of 4.5 s, a cut of 4 s both ways, a kill and a clean stop showed none, in one run each. So the first run may have had another cause.

## Cause

A vote is counted at the end of its window. A voter that has heard nothing by then cannot tell a lost vote from a lost answer.

## Why it is open

A peer's census could tell after the heal. But a counter cannot fall, so the count would have to wait, and a voter that stays cut off would show no loss. That was not tried.

## Test

`TestVotesThatArriveUnansweredAreNotCountedAsUnspread` is expected to fail.
