package sim

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// patience returns the share of a run in which a node lets datagrams wait. It fails if that is ever while a block arrives.
// Another node does something every 100 ms.
func patience(t *testing.T, rate string, other func(*Node)) float64 {
	p := small("nodes=12", "warmup=3s", "duration=6s", "drain=1s", "blocks.interval=3s", "blocks.size=1500000", "votes.voters=0.5", "votes.rate="+rate)
	var calls []Call
	for at := -time.Second; at < p.Duration; at += 100 * time.Millisecond {
		calls = append(calls, Call{At: at, Node: 0, Do: other})
	}
	looks, patient := 0, 0
	for at := time.Duration(0); at < p.Duration; at += 7 * time.Millisecond {
		calls = append(calls, Call{At: at, Node: 5, Do: func(n *Node) {
			if looks++; n.Core().Patience() == 0 {
				return
			}
			if patient++; n.Core().Bulk.Busy() {
				t.Errorf("the node is patient at %v, while a block arrives", at)
			}
		}})
	}
	simulate(t, p, Options{Calls: calls})
	return float64(patient) / float64(looks)
}

func TestPatienceIsForAStormBetweenBlocks(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	nothing := func(*Node) {}
	calm, storm := patience(t, "500", nothing), patience(t, "3000", nothing)
	urgent := patience(t, "3000", func(n *Node) {
		for _, to := range n.Peers() {
			n.Core().Uplink.Send(to, wire.Control, &wire.VoteExpress{})
		}
	})
	t.Logf("the node is patient for %.2f of a calm run, %.2f of a storm, and %.2f of a storm with urgent votes", calm, storm, urgent)
	if calm > 0 || storm < 0.7 || urgent > 0.05 {
		t.Fail()
	}
}
