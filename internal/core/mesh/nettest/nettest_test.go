package nettest

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A fault that did nothing would let every test that uses it pass.
func TestEachFaultStopsAMessage(t *testing.T) {
	for _, fault := range []string{"none", "loss", "cut", "pause", "crash", "alter"} {
		var from, to Host
		var alter func(wire.Message) wire.Message
		w, arrived := New(0), false
		from.Boot(w, Process{})
		to.Boot(w, Process{})
		link := from.Connect(Link{
			Estimator: Rates(func() (up, down float64) { return wire.Mbit, wire.Mbit }), Alter: &alter,
			Leave: func(Packet) {
				w.Carry(time.Second, fault == "cut", func() { to.Turn(func() { arrived = true }) })
			},
		})
		switch fault {
		case "loss":
			w.Loss = 1
		case "pause":
			to.Paused = true
		case "crash":
			to.Crash()
		case "alter":
			alter = func(wire.Message) wire.Message { return nil }
		}
		from.Turn(func() { link.Send(new(peer.Peer), wire.Control, &wire.Keepalive{}) })
		if w.Clock.Run(time.Second - 1); arrived {
			t.Errorf("fault %s: it arrived before its delay had passed", fault)
		}
		if w.Clock.Run(time.Second); arrived != (fault == "none") {
			t.Errorf("fault %s: arrived is %v", fault, arrived)
		}
	}
}
