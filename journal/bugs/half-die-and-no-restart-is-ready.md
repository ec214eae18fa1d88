# After half of the nodes died, no restarted node became ready

**Found by** an independent tester (a model), with the case `honest-producer-over-rate`. `f7e2ce67` holds.

## How it showed

Six nodes were split three to three. A node that started on one side, beside two ready peers, never became ready.

## Cause

[An earlier fix](ready-on-one-side-of-a-partition.md) treated the loss of half of a node's contacts like the loss of most. It also excused that wait in the checker.

## Fix

A tie is no loss again. The excuse is gone from the checker and from the simulator's operator.

## No rule can have both

The rule was meant to keep a node unready on one side of an even split. Take a run in which five of ten nodes die, and one in which those five are cut off and confirm a block.
The other five get the same datagrams in both. So a node that restarts among them is ready in both runs, or in neither.
The design asks for the operator only after the loss of most, and the guarantees let a node be ready without a block whose holders are all silent. So it is ready.

| other rule | why not |
| --- | --- |
| Break the tie by the lowest key, or by the bootstrap nodes | The half that wins can be the half that has died. In the case it has all the bootstrap nodes, and the producer. |
| Keep the rule for nodes that sign | A standby at the second of two sites would need its operator just when the first site fails. |

Neither was built. The tester's script for an even split, `u7-split-harness` with its defaults, fails again.

A second reader (a model) could not break this proof. A goodbye or a closed port shows only some deaths.

## Test

`TestARestartNeedsNoOperatorAfterHalfOfTheNodesHaveDied` failed before. So did two cases of `TestTheOperatorForcesReadinessOnlyIfNoQuorumCanForm`, which are back as they were before that rule.
The even splits in `TestNoNodeBecomesReadyWithoutMostOfTheNetwork` are now the largest minorities: 5 of 11, and 15 of 31.
`TestNoNodeBecomesReadyOnOneSideOfAnEvenSplit` is expected to fail.

## Cost

A node that starts on one side of an even split can be ready without the other side's blocks. If it signs, readers get both versions.
