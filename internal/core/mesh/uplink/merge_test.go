package uplink_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func peerAt(port uint16) *peer.Peer {
	return &peer.Peer{Addr: netip.AddrPortFrom(netip.IPv6Loopback(), port)}
}

func TestMerge_MessagesForOnePeerShareDatagramsInOrder(t *testing.T) {
	l := newLink()
	left, to := l.watch(t), peerAt(1)
	sent := []wire.Message{&wire.Pong{}, &wire.Heads{}, &wire.Done{}, &wire.Digest{}}
	for range 2 * wire.MaxBundled {
		sent = append(sent, &wire.Nodes{Contacts: make([]wire.Contact, 10)}, &wire.Hint{})
	}
	for _, m := range sent {
		l.Send(to, wire.Control, m)
	}
	l.runTimersUntil(1e9)
	var got []wire.Message
	for _, d := range *left {
		got = append(got, d.messages...)
	}
	if !slices.Equal(got, sent) || len((*left)[0].messages) != 2 || len(*left) > len(sent)/3 || l.Backlog(wire.Control) != 0 {
		t.Errorf("%d messages left in %d datagrams, and %d bytes wait", len(got), len(*left), l.Backlog(wire.Control))
	}
}

func TestMerge_AHandshakesEndIsFollowedByItsData(t *testing.T) {
	l := newLink()
	var order []uint16
	l.Seal = func(to *peer.Peer, _ wire.Message, _ []byte) (wire.Datagram, bool) {
		return wire.Datagram{Addr: to.Addr, Size: 100}, true
	}
	l.Emit = func(d wire.Datagram) { order = append(order, d.Addr.Port()) }
	for _, to := range []*peer.Peer{peerAt(1), peerAt(2)} {
		l.SendRaw(wire.Datagram{Addr: to.Addr, Size: 200})
		l.Send(to, wire.Control, &wire.Ping{})
	}
	if l.Pump(); !slices.Equal(order, []uint16{1, 1, 2, 2}) {
		t.Errorf("the datagrams left for %v", order)
	}
}
