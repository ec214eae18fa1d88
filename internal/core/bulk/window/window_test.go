package window

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/nettest"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const size = 1_000_000

// rig is a window in a network of eight. The first few of its peers report a queue, and the others are silent.
type rig struct {
	uplink.Sender
	*Window
	host      nettest.Host
	reporting int
	queueMs   uint16
	polls     int
}

func newRig(reporting int) *rig {
	r := &rig{reporting: reporting, queueMs: 2000}
	network := nettest.New(time.Second)
	network.Epoch = time.Unix(1e9, 0)
	r.Window = New(r.host.Boot(network, nettest.Process{}), r, nil)
	var peers []*peer.Peer
	for i := range 7 {
		peers = append(peers, &peer.Peer{Key: ident.Key{byte(i)}})
	}
	r.Majority = func() ([]*peer.Peer, int) { return peers, 5 }
	return r
}

func (r *rig) Send(to *peer.Peer, _ wire.Class, _ wire.Message) bool {
	if r.polls++; int(to.Key[0]) < r.reporting {
		r.Heard(to, &wire.Seen{QueueMs: r.queueMs})
	}
	return true
}

// offer has ten blocks a second wanted, beside another producer's, and returns how many the window let through.
func (r *rig) offer(seconds, othersBytes int) (pushed int) {
	for range 10 * seconds {
		if !r.Full(Load{}) {
			pushed++
			r.Pushed(&block.Header{Producer: ident.Key{1}}, size)
			r.Saved(ident.Key{1}, size, 0)
		}
		r.Saved(ident.Key{2}, othersBytes, 0)
		r.host.Drive(100*time.Millisecond, func() bool { return false })
	}
	return pushed
}

func TestOnlyMostOfTheNetworkClosesTheWindow(t *testing.T) {
	if pushed := newRig(4).offer(10, 0); pushed != 100 {
		t.Errorf("half of the network let %d blocks of 100 through", pushed)
	}
	if pushed := newRig(5).offer(10, 0); pushed > 20 || pushed < 5 {
		t.Errorf("a queue of 2 s let %d blocks through in 10 s", pushed)
	}
}

func TestTheWindowOpensWhenTheNetworkFallsSilent(t *testing.T) {
	r := newRig(7)
	r.offer(5, 0)
	r.reporting = 0
	r.offer(8, 0)
	if pushed := r.offer(2, 0); pushed != 20 {
		t.Errorf("%d blocks of 20 were let through", pushed)
	}
}

func TestAGreedyProducerLeavesAnotherHalfOfAnEqualShare(t *testing.T) {
	// A quarter of all is a third of the greedy producer's 90 blocks' worth.
	r := newRig(7)
	r.offer(5, size*9/10)
	if pushed := r.offer(10, size*9/10); pushed < 28 || pushed > 36 {
		t.Errorf("%d blocks were let through", pushed)
	}
}

func TestAnIdleProducerPollsNobody(t *testing.T) {
	r := newRig(7)
	r.offer(2, 0)
	r.host.Drive(2*memory, func() bool { return false })
	r.polls = 0
	r.Pushed(&block.Header{Producer: ident.Key{1}}, least/2)
	if r.host.Drive(memory, func() bool { return false }); r.polls > 0 || r.Full(Load{}) {
		t.Errorf("%d polls were sent, and the window is full: %v", r.polls, r.Full(Load{}))
	}
}

func TestAnAuditDoesNotHideTheQueueThatAPollFound(t *testing.T) {
	r, p := newRig(0), new(peer.Peer)
	r.Heard(p, &wire.Seen{QueueMs: 2000})
	if r.Heard(p, &wire.Seen{Block: 1}); r.told.Get(p).delay != 2*time.Second {
		t.Error("the peer's delay is", r.told.Get(p).delay)
	}
}
