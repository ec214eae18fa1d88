package overlay

import (
	"testing"
	"time"
)

func TestContactsLearnOfEveryRecoveryAtOnce(t *testing.T) {
	n := settledNet(t, 10)
	for dip := range 2 * revisionBurst {
		for _, mbit := range []float64{20, 2, 100} {
			n.nodes[0].upMbit = mbit
			n.run(3 * time.Second)
		}
		if got := n.nodes[1].peerFor(n.nodes[0]).UpKbit; got != 100_000 {
			t.Fatalf("after dip %d a contact still believes %d kbit/s", dip, got)
		}
	}
}
