# A member behind one bridge lost a fifth of the votes

**Found by** an independent tester (a model), on real nodes.

## How it showed

At 600 votes of 1 KB a second, a member with only IPv6 got 14,123 of 18,000, and was told of the rest. Its bridge had 20 Mbit/s up, and three more such peers were idle.

## Cause

The member gets its votes by recovery, and a node gives one asker 15% of its uplink. The member asked for a bridge only while it had none.

## Fix

It asks for a further one, up to the neighbourhood's four, while it lacks votes that have had half of their window.

## Test

`TestBridge_AMemberThatFallsBehindGetsMore` lost 2,714 of 30,000 votes without the fix. The acceptance script passes with 99.2% of the votes, three bridges and a p95 of 2.3 s.

## Cost

Up to four bridges where one or two were, also if the member is behind for another reason. They stay while it is apart. No format changes.

## What is left

Four bridges give a member 15% of their uplinks together, which is 12 Mbit/s here. Votes beyond that are lost and reported. A bridge could push its fresh votes to those that asked for it, as to a private peer. That was not tried.
