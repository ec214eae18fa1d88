package faults_test

import "testing"

// A forced node was behind (151000419). Nobody called a node that was named only as punchable (151201166v, 151200614v).
// A peer's first answer about an unlisted producer came late (151102236f). The checker forgot an answer whose peer then moved (151300320a).
func TestSchedulesOfFewNodesThatWereOnceReadyAndBehind(t *testing.T) {
	sweepList(t, named("151000419", "151201166v", "151200614v", "151102236f", "151300320a"))
}

// One of a node's two peers has just joined, and dies. Both hold blocks of a producer that the node does not list.
func TestANewcomerDoesNotHideTheLagOnAnUnlistedProducer(t *testing.T) {
	sweep(t, named("283101425"))
}

// A node that had been on TCP no longer counted itself in a majority (1087vrlu). Answers waited behind blocks (3005fu).
// A Digest that UDP had lost counted as having waited (2040tu, 2020tu, 3013fu).
func TestSchedulesWhoseNodesOnTCPOnceMisjudgedTheirReadiness(t *testing.T) {
	sweepList(t, named("1087vrlu", "2040tu", "2020tu", "3005fu", "3013fu"))
}
