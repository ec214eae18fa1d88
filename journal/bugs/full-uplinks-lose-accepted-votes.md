# Full uplinks of the relays lost accepted votes

**Found by** an independent tester (a model), on real nodes.

## How it showed

Eight nodes with uplinks of 20 Mbit/s carried 1.5 MB blocks and were offered 5,000 votes a second. With no fault, readers lacked 1 to 5% of the accepted votes.

## Cause

Credit looked at the voter's own uplink, at acks and at an echo, and rationing only at `vote_capacity`. A relay acks a handoff before it finds that it has no room, and recovery then needs the same uplinks.

## Fix

Answers to polls say whether a node is full. A voter halves its loud keys' rate while over two thirds are, and regains it slowly. The acceptance script then lost none of 83,000 votes.

Simulated, in six networks of 8 to 16 nodes at 4 or 8 Mbit/s, with two seeds each:

| rule | runs that keep 99.9% |
| --- | --- |
| none | 0 of 12 |
| Full means a dropped relay, and a cut to 70% | 5 |
| The same, with a cut to half | 6 |
| Full also means a refused request, and a cut to 70% | 8 |
| The same, with a cut to half (chosen) | 10 |

Most failures were voters that never saw a quorum. Nodes outside the relay set drop nothing, and a full voter gets few polls through.
A refusal for one peer's share does not count, since one node's restart would then slow every voter.

## Test

`TestBackoff_CastsAreRefusedWhenMostRelaysAreFull` lost a tenth without the fix. `TestBackoff_AMinorityOfFullPeersRefusesNothing` holds the other side.

## Cost

Such a network accepts fewer votes: 43% in the script, where it took nearly all. A cut to 70% accepted 65% there and lost none, but failed on slower links. The limit needs 35 s to double. One optional byte in a tally; peers of `dfdd41a6` count as not full.

Still open: eight relays that all vote, at twice what fits from the first moment, lose 4 to 9% (`TestBackoff_ASuddenLoadFromEveryRelayLosesNoVote`). It was a third.

## The cut came too late

The first test had passed by its seed. Simulated, 8 to 11 of 60 seeds still lost over 0.1% of the pairs, the worst 9 to 20%. Those had accepted a third of the casts or more.
A quorum takes five different peers of seven, and calm polls ask one at random about every 0.6 s. A voter that hears of one full peer now polls the others at once.

| | seeds that lose votes | casts accepted | lost in one sudden load from every relay |
| --- | --- | --- | --- |
| before | 8 of 60 | 29% | 12% |
| after | 0 of 116 | 26% | 3% |

`TestBackoff_FullRelaysNeverLoseAVote` failed before. It costs a loud voter up to 12 more polls a second while some peer says that it is full, and a tenth of the casts that such a network accepted.
