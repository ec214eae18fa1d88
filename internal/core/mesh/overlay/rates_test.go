package overlay

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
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

func TestAFarKeeperLearnsOfANewUplinkWithTheNextDatagram(t *testing.T) {
	n := settledNet(t, 110)
	n.Loss = 0
	node := n.nodes[0]
	var far []*contact
	for _, c := range node.roster.items {
		if c.flags.Has(wire.Keep) && node.id.Shared(c.ID) < node.Depth() && c.ping.due > n.Clock.Now()+10*time.Second {
			far = append(far, c)
		}
	}
	told := func(c *contact) bool { return n.byAddr[c.Addr].roster.get(node.id.Top()).UpKbit == 300_000 }
	node.upMbit = 300
	n.run(2 * time.Second)
	untold := slices.DeleteFunc(slices.Clone(far), told)
	if len(untold) < 2 || 2*len(untold) < len(far) {
		t.Fatalf("%d of %d far keepers were told at once", len(far)-len(untold), len(far))
	}
	node.carry(&untold[0].Peer)
	node.flush()
	if n.run(time.Second); !told(untold[0]) {
		t.Error("a datagram left without the news")
	}
	if n.run(farNews); len(slices.DeleteFunc(untold, func(c *contact) bool { return c.Gone || !c.flags.Has(wire.Keep) || told(c) })) > 0 {
		t.Error("some are never told")
	}
}
