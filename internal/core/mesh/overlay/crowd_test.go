package overlay

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// The first byte of a handshake's datagrams, and the parts of a Cookie, as in docs/protocol/sessions.md.
const (
	helloKind, cookieKind = 1, 5
	indexEnd, cookieBytes = 5, 16
)

func TestAJoinerCallsAnOverloadedBootstrapNodeLess(t *testing.T) {
	for name, readsOneIn := range map[string]int{"it sends cookies": 1, "it drops most Hellos unread": 10} {
		n := newNet(t)
		first := n.add(false)
		n.bootstrap = append(n.bootstrap, first.addr)
		hellos := 0
		n.tap = func(from *testNode, d wire.Datagram) {
			if d.Bytes[0] != helloKind {
				t.Fatal("it sent something other than a Hello")
			}
			if hellos%readsOneIn == 0 {
				cookie := slices.Concat([]byte{cookieKind}, d.Bytes[1:indexEnd], make([]byte, cookieBytes))
				n.Carry(10*time.Millisecond, false, func() {
					from.receive(wire.Datagram{Addr: first.addr, Size: len(cookie), Bytes: cookie}, from.addr)
				})
			}
			hellos++
		}
		joiner := n.add(false).start()
		n.run(30 * time.Second)
		if t.Logf("%s: %d Hellos in 30 s", name, hellos); hellos > 30 {
			t.Error("that is over one a second")
		}
		n.tap = nil
		first.start()
		if n.run(10 * time.Second); !joiner.Joined() {
			t.Errorf("%s: it has not joined once there was room", name)
		}
	}
}

func TestAFullNodeGivesEachOfACrowdTimeToBeServed(t *testing.T) {
	for name, flags := range map[string]wire.ClaimFlags{"callers that keep it": wire.Keep, "callers that do not": 0} {
		n := settledNet(t, 5)
		target := host{n.nodes[0].Overlay}
		var callers []*contact
		call := func(flags wire.ClaimFlags) {
			id, addr := ident.ID(n.seed()), publicAddr(len(callers)%512, len(callers)/512)
			s := target.Admit(id, addr, nil)
			s.ID, s.Addr = id, addr
			target.Opened(s, false)
			contactOf(&s.Peer).flags = flags
			callers = append(callers, contactOf(&s.Peer))
		}
		for len(target.roster.items) < maxSessions {
			call(wire.Keep)
		}
		oldest := len(callers) - newSessions - 1
		gone := func(c *contact) bool { return c.Gone }
		for range maxSessions {
			if call(flags); slices.ContainsFunc(callers[len(callers)-newSessions:], gone) {
				t.Fatalf("%s: caller %d has displaced one that had just come", name, len(callers))
			}
		}
		if slices.ContainsFunc(callers[:oldest], gone) {
			t.Errorf("%s: the crowd has displaced more than its share of the sessions that peers keep", name)
		}
	}
}

func TestALargeTableIsProbedWithoutABurst(t *testing.T) {
	longtest.Only(t)
	n := settledNet(t, 250)
	node := n.nodes[len(n.nodes)-1]
	for _, other := range n.nodes {
		if len(other.table.items) > len(node.table.items) {
			node = other
		}
	}
	began, contacts, most := node.env.Now(), slices.Clone(node.table.items), 0
	node.live.probeTable(func(*contact) bool { return true })
	for range alarmFor/time.Second + 2 {
		node.packets = 0
		node.flush()
		n.run(time.Second)
		most = max(most, node.packets)
	}
	if t.Logf("%d packets in a second, for %d contacts", most, len(contacts)); most > len(contacts)/2 {
		t.Error("that is a burst")
	}
	if slices.ContainsFunc(contacts, func(p *peer.Peer) bool { return p.Heard < began && !p.Gone }) {
		t.Error("a contact was not probed")
	}
}
