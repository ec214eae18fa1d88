# A cut-off minority made a node ready

**Found by** an independent tester (a model), with the case `cut-off-minority-makes-a-node-ready`.

## How it showed

Three nodes of ten were cut off. A standby started among them, denied a confirmed block, and had another confirmed under its number.

## Cause

Three ready peers were a quorum, and a node stays ready for as long as it hears anybody.

## Fix

A node is *outnumbered* while more of its reachable contacts have fallen silent within two minutes than are left, with itself. It stays ready, and says so in its Heads.
A start does not count it as a ready peer, except after a pause of under 15 s. A start whose peers find that out before it ends begins again.
`force-ready` ends such a start. On an outnumbered node, it makes that count again.

## Test

`TestACutOffMinorityMakesNoNodeReady` failed before.
`TestAShortPauseInAMinorityNeedsNoOperator` and `TestANodeStartsByItselfAfterMostThatItRemembersHaveLeftOneByOne` hold what must not change.

The checker and the simulator's operator follow the new quorum: ready peers need not make one while most nodes are out of reach.
`TestAVisitorDoesNotChangeWhatAConfirmationTakes` restarts a node after four of seven have died, and now forces the other two first.
In `TestTheOperatorForcesReadinessOnlyIfNoQuorumCanForm`, three ready nodes now need the operator after six of ten have died. Its two old cases run with five dead.

## Cost

After most of a network dies at once, a node that restarts needs `force-ready` for up to an hour. Each node looks through its contacts once a second. No message grows.

## Other options, and what is left

- Needing most remembered nodes before signing was not built: a producer that returns after a day's churn would need its operator.
- A standby that keeps running in the minority can still take over its key, and readers then get both blocks. A refusal was built, and undone: it failed `TestEveryReplacementThatIsConfirmedOnAnySideOfACutIsHandedOver`, by which each side of a cut goes on signing.
- Peers of earlier releases never say that they are outnumbered.
- Even splits, large minorities and a partition's first seconds [were mended later](ready-on-one-side-of-a-partition.md).
- A node that remembers nobody is still ready once most bootstrap nodes answer, on whichever side.
- It does not end [the reuse of a number after a lost disk](lost-disk-reuses-number.md), where the node starts on the large side. `TestALostDiskInAPartitionSignsNoNumberAgain` is expected to fail.
