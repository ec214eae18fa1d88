package sim

import "testing"

func TestABlockThatLostItsNumberWaitsForLaterOnesThatKeptTheirs(t *testing.T) {
	t.Parallel()
	renumbered, kept := &offer{slot: 0, seq: 8}, &offer{slot: 2, seq: 7}
	app := producer{pending: []*offer{renumbered, {slot: 1, seq: 6, accepted: true}, kept, {slot: 3}}}
	for _, want := range []*offer{kept, renumbered} {
		got := app.lowest(renumbered)
		if got != want {
			t.Fatalf("it hands over slot %d, and slot %d has the next number", got.slot, want.slot)
		}
		got.accepted = true
	}
}
