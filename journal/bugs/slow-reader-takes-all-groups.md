# Lost packets or a dead holder made a slow reader take all groups

**Found by** an independent tester (a model), on real nodes.

## How it showed

Readers whose downlinks carried their group 50 times over, but not all votes, became holders after 20% loss or a holder's death. They then lost up to 61% of their own group.

## Cause

Only the rule for holders by lot looked at the downlink.

## Fix

A node becomes a holder for its peers' sake only if all votes have fitted its downlink for 16 s. A holder without room makes way for one with room. If none has any, the four fastest stay.

## Test

`TestHolders_ASlowDownlinkStaysNarrow` failed without the fix, in both cases. `TestHolders_SomeRemainIfNoDownlinkFits` holds the last resort.

## Cost

A neighbourhood can have a single holder, if only that one has room.
