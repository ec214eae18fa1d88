# A whole block waited behind a rival that only a forger had

**Found by** the random schedule 63000189, and traced by the fixer of starts (a model). It came with the fix for [joiners-outvote-confirmed-tip](joiners-outvote-confirmed-tip.md).

## How it showed

After a partition, 19 of 28 nodes lacked blocks that six honest nodes held. That lasted 12.7 s, until a standby stopped corrupting its own versions of those numbers.

## Cause

A node saves a number's versions in the order in which it heard of them. The honest ones were in memory at once, and waited for the standby's. Those still counted as being served, since every peer that holds a number is taken for a holder of its awaited version.

## Fix

A version loses its turn once some peer has said that it lacks it, or is banned for forgery, and no peer that named this very version is left that answers and has done neither. It is still fetched.

## Test

`TestAVersionWaitsForOneListedBeforeItUnlessOnlyAForgerOffersThat`, and the schedule. Every node has the blocks within 1 s of the heal.

## Other options, and wrong guesses

Waiting until every supposed holder had denied the block left six nodes waiting, for a dead peer or one that was never asked. Leaving out the dead ones still left three late.
A timeout would also cover a mute holder, but would let a busy honest one lose the order. So a mute peer that is heard keeps its version's turn until the fetch gives up.

## Cost

If all who named the first version fall silent just as another peer says that it lacks it, the node stands by that peer's version.
