package striped

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestNoShredLeavesOnceItsMemoryIsGivenBack(t *testing.T) {
	r, b := newRig(2, 0), newSample(1, 100_000, 3)
	for stripe := range b.coded.Layout.DataStripes() {
		r.hear(r.Contacts[0], b.manifest(stripe, wire.Leaf))
		r.hear(r.Contacts[0], b.shreds(stripe)...)
	}
	r.run(10 * time.Millisecond)
	f := r.flights[b.Ref()]
	f.parts.Release() // as the ledger does when it has saved the block
	f.widen(0)
	run := uplink.Run{To: r.Contacts[1], Messages: f.parts.Stripe(0).Append(nil, 1)}
	if !f.push(run) {
		t.Fatal("the shred was not queued")
	}
	r.onSend = func(_ *peer.Peer, m wire.Message) {
		if _, is := m.(*wire.Shred); is {
			t.Error("a shred left after its memory was given back")
		}
	}
	parts := f.parts
	r.end(f)
	if parts.State() != assembly.Released || f.push(run) {
		t.Error("the memory is still in use after the flight has ended")
	}
	r.run(time.Second)
}
