# A change of members stalls the event loop (partly open)

**Found by** an independent tester (a model), on real processes.

## How it showed

With 200,000 members and 500,000 former keys, any change stalled the loop for 1 to 3 s.

## Cause

Each change put all former keys in a map, looked each up twice, and sorted and searched the lists again.

## Fix

The store compares the sorted lists in one pass, and looks only at the keys that differ or have more to them than being former ones.

## What is left

A change that replaces all 200,000 producers enters as many departures in one turn, and hashes every key. On a machine with a load of over 200 the third such change stalled for 0.8 s, from 1.6 s. The aim is 0.25 s.
The departures would have to be entered over several turns, while each key still has one state. That was not built.

## Test

`FormerKeysThatStayCostAChangeNothing`, and for what is left `ReplacingAllMembersTakesNoLongTurn`, which is expected to fail.

## Cost

None.
