package overlay

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

func TestAStrangerIsReachedByKeyAndItsSessionLastsWhileBothEndsHoldIt(t *testing.T) {
	longtest.Only(t)
	n := newNet(t)
	n.found(3)
	n.grow(300, 10*time.Second)
	n.run(30 * time.Second)
	all := n.running()
	a := all[100]
	b := all[slices.IndexFunc(all, func(b *testNode) bool { return b != a && !b.nat && a.roster.get(b.id.Top()) == nil })]
	var reached *peer.Peer
	a.Turn(func() { a.Reach(ident.KeyOf(b.private), func(p *peer.Peer) { reached = p }) })
	if n.run(2 * time.Second); reached == nil || reached.ID != b.id {
		t.Fatalf("reached %v", reached)
	}
	a.Turn(func() { a.Hold(reached, 80*time.Second) })
	b.Turn(func() { b.Hold(&b.roster.get(a.id.Top()).Peer, 80*time.Second) })
	if n.run(75 * time.Second); reached.Gone {
		t.Fatal("the session ended while it was held")
	}
	if n.run(15 * time.Second); !reached.Gone {
		t.Error("the session outlasted the hold")
	}
}
