# A change of members stalled the event loop (partly open)

**Found by** an independent tester (a model), on real processes.

## How it showed

With 200,000 members and 500,000 former keys, any change stalled the loop for 1 to 3 s. After a first fix, which skipped the keys that stay, replacing all producers still took 0.5 to 0.8 s.

## Cause

Three things grew with the lists. Each departure went into two Go maps in one turn. The chain hashed and copied every listed key. And the write that followed sorted the table under the store's lock, for which the loop then waited 0.3 s.

## Fix

- A change reviews 512 keys and those with a history at once. Any other is reviewed when its state is read or changed, or by the next write of the heads (`store/lists.go`). So each key still has one state.
- The table is a B-tree, which the write copies in no time and encodes without the lock. The keys of one change share one entry.
- The chain keeps its sum of the keys, and hashes only those that come or go. The lists are merged, and not sorted again.

[The runs at the limits](../limits-under-caps.md) have the figures.

**The B-tree alone failed:** at 1 µs a key, the fourth change still took 0.51 s on one core.
Applying a change as several smaller ones was not built: a key would be in no list for a moment, and lose its log.

## What is left

A key with a history costs 15 to 30 µs in the turn, and so does each named end of a sealed key, which gets a history and a log. So over about 10,000 of those pass 0.25 s: 70,000 sealed ends took 1 s, and 2 s beside 600,000 former keys.
Opening them over several turns needs the chain to know that a key may still lack its log. That was not built.

## Test

`FormerKeysThatStayCostAChangeNothing`, `ReplacingAllMembersTakesNoLongTurn` and `LargeChange_IsEnteredLaterAndShowsAtOnce`. For what is left, `LargeChange_OfSealedEndsTakesNoLongTurn` is expected to fail.

## Cost

The write after a large change holds up saves for the review too, up to half a second. No format changes.
