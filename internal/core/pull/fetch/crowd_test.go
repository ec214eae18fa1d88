package fetch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestBareManifestsDoNotKeepALivePushOut(t *testing.T) {
	r, b := newRig(t, 2), newSample(0, 1, 1_500_000)
	n := r.nodes[0]
	for seq := range uint64(100) {
		h := *b.Header
		h.Seq = 1 + seq
		n.fetcher.Collect(n.want(sample{Header: &h}, 0))
	}
	r.run(time.Second)
	live := newSample(0, 101, 1_500_000)
	if n.fetcher.Collect(n.want(live, 0)) == nil {
		t.Fatal("the push of a new block was declined")
	}
}

// The holder needs a minute to send each block once, and refuses most requests.
func TestManyAskersOfOneSlowHolderGetTheFirstBlockEarly(t *testing.T) {
	r := newRig(t, 9)
	holder, askers := r.nodes[0], r.nodes[1:]
	holder.up = 2 * wire.Mbit
	blocks := oldBlocks(30, holder)
	for _, n := range askers {
		n.peers[holder.index].UpKbit = 2000
		for _, b := range blocks {
			n.want(b, history, holder)
		}
	}
	lacksFirst := func(n *node) bool { return !n.store.Has(blocks[0].Header) }
	if !r.within(30*time.Second, func() bool { return !slices.ContainsFunc(askers, lacksFirst) }) {
		t.Errorf("an asker lacks the first block after the holder has sent %d bytes", holder.sent)
	}
}
