# A stolen key could not be sealed at its owner's last block

**Found by** an independent tester (a model), following the manual. It came with [sealed keys](../sealed-keys.md), and was never released.

## How it showed

The manual said to seal a key at the last block that is yours, with the lineage from `ends` in the status. A sealed end needs that lineage.
But a theft shows by the thief's blocks, and `ends` then names those. No answer had the lineage of an earlier block: an event's `lineage` is a position's.
So the operator could only take the thief's blocks into the history, or name no end.

The note `block_excluded` then advised naming the thief's next block as an end, with no warning. Nor did the manual say that a sealed key still votes.

## Fix

`GET /v1/ends/{producer}/{seq}` and `Node.EndsAt` give the entries for any held block. A chain can call it with the last block that it has committed.
It gives one for each history, since a thief can sign the same body on another. The note and the manual warn of both.

Not chosen: a sealed end without a lineage, which lets a thief give a joiner other ancestors.

## Tests

`TestAKeyIsSealedBelowTheBlocksThatItsThiefHasSpread`, `TestEndsAtGivesEachBranchOfANumber`
