package mesh_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh"
	"github.com/larkcast/larkcast/internal/core/mesh/meshtest"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// pair returns a node with the given services, and a peer of it that has none.
func pair(services ...mesh.Service) (network *meshtest.Network, a, b *meshtest.Node) {
	network = meshtest.New()
	a = network.Add(func(n *meshtest.Node) {
		for _, s := range services {
			n.Register(s)
		}
	})
	b = network.Add(func(*meshtest.Node) {})
	network.Run(5 * time.Second)
	return network, a, b
}

func TestAMessageGoesOnlyToTheServiceOfItsFamily(t *testing.T) {
	got := map[wire.Family][]wire.Type{}
	service := func(f wire.Family) mesh.Service {
		return mesh.Service{
			Families: []wire.Family{f},
			Handle:   func(_ *peer.Peer, m wire.Message, _ time.Duration) { got[f] = append(got[f], m.Type()) },
		}
	}
	network, a, b := pair(service(wire.FamilyChain), service(wire.FamilyPull))
	b.Do(func() {
		b.Uplink.Send(b.Peer(a), wire.Control, &wire.VoteAck{})
		b.Uplink.Send(b.Peer(a), wire.Control, &wire.Hint{})
	})
	network.Run(time.Second)
	if len(got) != 1 || !slices.Equal(got[wire.FamilyChain], []wire.Type{wire.TypeHint}) {
		t.Errorf("the services got %v", got)
	}
	if skipped := a.Env.Counts()["skipped_messages"]; skipped != 1 {
		t.Errorf("%d messages without a service were counted", skipped)
	}
}

func TestSlotsAreApartAndEndWithTheSession(t *testing.T) {
	network, a, b := pair()
	var first, second peer.Slot[int]
	old := a.Peer(b)
	if *first.Of(old) = 7; first.Get(old) != 7 || second.Find(old) != nil {
		t.Fatalf("the slots hold %d and %d", first.Get(old), second.Get(old))
	}
	b.Restart()
	network.Run(5 * time.Second)
	if first.Find(old) != nil || first.Find(a.Peer(b)) != nil {
		t.Error("a slot has outlived its session")
	}
}

func TestAServiceHearsOfASuspendOnceAndFirst(t *testing.T) {
	var calls []string
	network, a, _ := pair(mesh.Service{
		Resumed: func() { calls = append(calls, "resumed") },
		Heard:   func(*peer.Peer, time.Duration) { calls = append(calls, "heard") },
		Flush:   func() { calls = append(calls, "flush") },
	})
	calls = nil
	a.Suspend(10 * time.Second)
	network.Run(time.Minute)
	if calls[0] != "resumed" || slices.Contains(calls[1:], "resumed") || !slices.Contains(calls, "heard") {
		t.Errorf("the calls were %v", slices.Compact(calls))
	}
}

func TestAFamilyHasOneService(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("a service took the overlay's messages")
		}
	}()
	pair(mesh.Service{Families: []wire.Family{wire.FamilyOverlay}, Handle: func(*peer.Peer, wire.Message, time.Duration) {}})
}
