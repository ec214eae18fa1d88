package striped

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestQueuedShredsKeepTheirBytesAfterTheFlightEnds(t *testing.T) {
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
	r.end(f)
	if f.parts.State() != assembly.Complete {
		t.Fatal("the memory was given back while a shred waited to leave")
	}
	r.run(time.Second)
	if f.parts.State() != assembly.Released || f.push(run) {
		t.Error("the memory is still in use after the shred has left")
	}
}
