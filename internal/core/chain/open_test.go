package chain_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
)

func TestALostDiskInAPartitionSignsNoNumberAgain(t *testing.T) {
	knownbug.Expect(t, "is confirmed twice")
	w := newWorld(t, 9, 1)
	n := w.nodes[0]
	w.isolate(0, 1, 2, 3)
	first := n.publish(100)
	w.isolate(1, 2, 3)
	n.restart(memfs.New())
	w.run(20 * time.Second)
	second := n.answer(w.body(100), 0)
	if w.run(10 * time.Second); second.Confirmed && second.Header.Seq == first.Seq {
		t.Errorf("number %d is confirmed twice", first.Seq)
	}
}

func TestAnOnlyHoldersFalseAgeMakesNoJoinerSkipALiveBlock(t *testing.T) {
	knownbug.Expect(t, "every node has the blocks")
	w := newWorld(t, 6, 1)
	liar, joiner := w.nodes[0], w.nodes[5]
	for _, n := range w.nodes[1:] {
		n.kill()
	}
	h := liar.answer(w.body(100), 0).Header
	liar.alter = func(m wire.Message) wire.Message {
		if headers, ok := m.(*wire.Headers); ok {
			for i := range headers.Entries {
				headers.Entries[i].AgeMs = uint32((window - time.Second).Milliseconds())
			}
		}
		return m
	}
	for _, n := range w.nodes[1:5] {
		n.start()
	}
	w.spread(h)
	liar.kill()
	w.run(20 * time.Second)
	joiner.bootstrap = chain.BootstrapAt(w.nodes[1].address())
	joiner.restart(memfs.New())
	w.ready(joiner)
	w.spread(h)
}

func TestTwoMachinesBehindOneDualStackNameAreNotBothAQuorum(t *testing.T) {
	knownbug.Expect(t, "both sides are ready")
	w := idleWorld(t, 4, 1)
	a, b := w.nodes[0], w.nodes[2]
	b.second = netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(b.index))
	w.isolate(0, 1)
	for _, n := range w.nodes {
		n.bootstrap = []chain.BootstrapName{{Others: []netip.AddrPort{a.address(), b.second}}}
		n.start()
	}
	if w.run(time.Minute); a.Ready() && b.Ready() {
		t.Error("both sides are ready")
	}
}
