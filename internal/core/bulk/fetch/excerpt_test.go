package fetch_test

import (
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store/storetest"
)

// damage flips a byte in the middle of the node's only block.
func (n *node) damage() {
	files, err := n.disk.List()
	storetest.Must(n.rig.t, err)
	for name, size := range files {
		if strings.HasSuffix(name, ".seg") {
			n.disk.Flip(name, size/2)
			return
		}
	}
	n.rig.t.Fatalf("no segment among %v", files)
}

func TestAHolderReadsOnlyTheStripesThatItIsAskedFor(t *testing.T) {
	r, b := newRig(t, 2), newSample(1, 1, 1_500_000)
	holder, asker := r.nodes[0], r.nodes[1]
	holder.hold(b, history)
	holder.damage() // which a read of the whole block would find
	_, tail := b.LongRef()
	holder.server.Pull(holder.peers[asker.index], &wire.Pull{Block: b.Ref(), RefTail: tail, Parts: []wire.Part{{Stripe: 3, Shreds: 0xffff, Proof: true}}})
	r.run(time.Second)
	if want := b.Layout().StripeLen * b.Layout().ShredSize; holder.sent != want {
		t.Errorf("it sent %d bytes of a sound stripe, want %d", holder.sent, want)
	}
}

func TestAHolderSendsNoDamagedStripeAndSetsItsBlockAside(t *testing.T) {
	r, b := newRig(t, 2), newSample(1, 1, 1_500_000)
	holder, asker := r.nodes[0], r.nodes[1]
	holder.hold(b, history)
	holder.damage()
	asker.want(b, history, holder)
	r.run(5 * time.Second)
	if forged := r.env.Counts()["drop_forged_shred"] + r.env.Counts()["drop_forged_proof"]; forged > 0 || holder.sent == 0 {
		t.Errorf("it sent %d bytes, and %d false messages", holder.sent, forged)
	}
	if holder.store.ByRef(b.Ref()) != nil {
		t.Error("it still claims the block")
	}
}
