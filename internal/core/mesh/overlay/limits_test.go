package overlay

import (
	"net/netip"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/lab/footprint"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// publicAddr is in the range for benchmarks, which has 512 subnets. The test network has no sockets.
func publicAddr(subnet, host int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, byte(18 + subnet>>8), byte(subnet), byte(host)}), uint16(1000+host))
}

// crowd has many nodes, which hear only from the first node of the network, join through it.
func (n *testNet) crowd(count int, over time.Duration, addr func(int) netip.AddrPort) {
	honest := map[*testNode]bool{}
	for _, node := range n.nodes {
		honest[node] = true
	}
	n.blocked = func(from, to *testNode) bool {
		return from != n.nodes[0] && to != n.nodes[0] && (!honest[from] || !honest[to])
	}
	for i := range count {
		node := n.addAt(addr(i), false)
		node.upMbit = 1000
		node.start().reach.proveReachable()
		node.transport.dials.Take(n.Clock.Now(), 1e9, 0, 1e9) // they spend no time on each other
		n.run(over / time.Duration(count))
	}
}

func TestThousandsOfIdentitiesFromOneSubnetGetABoundedShare(t *testing.T) {
	const bytesEach = 4000 // sent to each identity, in the mean
	if toCrowd, _ := besiege(t); toCrowd > 2000*bytesEach {
		t.Errorf("the crowd was sent %d bytes", toCrowd)
	}
}

func TestThousandsOfIdentitiesDrawNoMoreBytesThanTheySend(t *testing.T) {
	if toCrowd, fromCrowd := besiege(t); toCrowd > fromCrowd {
		t.Errorf("the crowd drew %d bytes with %d", toCrowd, fromCrowd)
	}
}

// besiege has 2,000 identities of one subnet call a node, checks what they take of it, and returns the bytes that went each way.
func besiege(t *testing.T) (toCrowd, fromCrowd int) {
	n := newNet(t)
	n.bootstrap = []netip.AddrPort{publicAddr(1, 1)}
	for i := range 30 {
		n.addAt(publicAddr(1+i, 1), false).start()
	}
	n.converge(10 * time.Second)
	honest, target := n.running(), n.nodes[0]
	target.bytes = 0
	before := footprint.Of(target.Overlay, target)
	n.crowd(2000, 10*time.Second, func(i int) netip.AddrPort { return publicAddr(0, i) })
	toCrowd = target.bytes
	for _, node := range n.nodes[len(honest):] {
		fromCrowd += node.bytes
	}
	s := target.Status()
	t.Logf("%d sessions, %d handshakes, %d KB sent for %d KB received", s.Sessions, target.env.Counts()["handshakes"], toCrowd>>10, fromCrowd>>10)
	after := footprint.Of(target.Overlay, target)
	if t.Logf("memory grew from %d KB to %d KB", before>>10, after>>10); after > 1<<20 {
		t.Error("that is over a megabyte")
	}
	if s.Contacts > len(honest)+subnetPlaces || s.Sessions > len(honest)+maxSubnetSessions || target.Depth() != 0 {
		t.Errorf("the crowd took too much: %+v", s)
	}
	for _, node := range honest[1:] {
		if target.peerFor(node) == nil {
			t.Fatal("an honest contact was displaced")
		}
	}
	late := n.addAt(publicAddr(100, 1), false).start()
	n.run(2 * time.Second)
	if target.peerFor(late) == nil {
		t.Error("a newcomer from another subnet was kept out")
	}
	return toCrowd, fromCrowd
}

func TestACellTakesFewContactsFromOnePublicSubnet(t *testing.T) {
	for addr, want := range map[string]int{"198.18.0.1:1": perSubnet, "[2001:db8::1]:1": perSubnet, "10.0.0.1:1": 12, "127.0.0.1:1": 12} {
		options := make([]option, 20)
		for i := range options {
			options[i].subnet = session.SubnetOf(netip.MustParseAddrPort(addr))
		}
		if got := award(options, 0, wholeQuota, 12, fast); got != want {
			t.Errorf("%s got %d places, not %d", addr, got, want)
		}
	}
}

func TestSessionsAreBoundedAndOldOnesStay(t *testing.T) {
	n := settledNet(t, 5)
	target, old := n.nodes[0], n.nodes[0].Sessions()
	for i := range 2 * maxSessions {
		id, addr := ident.ID(n.seed()), publicAddr(i%512, i/512)
		id[0] = ^target.id[0]
		s := host{target.Overlay}.Admit(id, addr, nil)
		s.ID, s.Addr = id, addr
		host{target.Overlay}.Opened(s, false)
	}
	if len(target.roster.items) != maxSessions || len(target.roster.byAddr) != maxSessions {
		t.Fatalf("%d sessions", len(target.roster.items))
	}
	for _, s := range old {
		if s.Gone {
			t.Fatal("a contact of the table was displaced")
		}
	}
}

func TestAFloodOfQuestionsGetsFewAnswers(t *testing.T) {
	n := settledNet(t, 40)
	target := n.nodes[0]
	from := target.peerFor(n.nodes[1])
	target.bytes = 0
	for range 10_000 {
		target.Handle(from, &wire.Find{Limit: maxFound})
		target.Handle(from, &wire.Find{Limit: 255, Depth: 200})
		target.Handle(from, &wire.Check{})
		target.Handle(from, &wire.Ping{Claims: wire.Claims{Depth: 255}})
	}
	target.flush()
	t.Logf("40,000 requests got %d bytes", target.bytes)
	if target.bytes > requestBurst*wire.MaxDatagram || from.Depth > maxDepth {
		t.Error("too many, or an impossible depth was believed")
	}
}

func TestAReferralCannotPointANodeInwards(t *testing.T) {
	public := publicAddr(0, 1)
	for addr, want := range map[string]bool{
		"198.18.9.9:1": true, "[2001:db8::1]:1": true, "198.18.9.9:0": false, "10.0.0.1:1": false, "127.0.0.1:1": false,
		"169.254.0.1:1": false, "224.0.0.1:1": false, "255.255.255.255:1": false, "0.0.0.0:1": false, "[::ffff:10.0.0.1]:1": false,
	} {
		if meaningful(netip.MustParseAddrPort(addr), public) != want {
			t.Errorf("%s from a public peer: want %v", addr, want)
		}
	}
}

func TestNodesBehindNATAreNotNamedInANetworkWithStrangers(t *testing.T) {
	n := settledNet(t, *nodesFlag)
	asker, named := n.nodes[1], 0
	for order := range wire.Near + 1 {
		asker.finder.ask(contactOf(asker.peerFor(n.nodes[0])), wire.Find{Order: order, Limit: maxFound}, func(found []wire.Contact, _ bool) {
			for _, h := range found {
				if named++; n.byAddr[h.Addr].nat {
					t.Errorf("%v was named", h.Addr)
				}
			}
		})
	}
	asker.flush()
	if n.run(3 * time.Second); named == 0 {
		t.Error("nobody was named")
	}
}

// FuzzHandle gives a node any message from an authenticated peer.
func FuzzHandle(f *testing.F) {
	addr := netip.MustParseAddrPort("10.0.0.3:7000")
	for _, m := range []wire.Message{
		&wire.Ping{Claims: wire.Claims{UpKbit: 1, Depth: 64, Flags: 15}}, &wire.Pong{Observed: addr},
		&wire.Find{Depth: 64, Limit: 1}, &wire.Find{Order: wire.Near, Limit: 9}, &wire.Bye{}, &wire.Check{},
		&wire.Nodes{Parts: 1, Contacts: []wire.Contact{{Addr: addr}, {Addr: netip.MustParseAddrPort("[fd00::1]:1")}}},
		&wire.DialBack{Addr: addr}, &wire.DialedBack{Top: 1}, &wire.Challenge{Token: 1}, &wire.Response{},
		&wire.Introduce{Top: 1}, &wire.Introduction{Accepted: true}, &wire.Ping{Claims: wire.Claims{Addr: addr, Links: []uint32{1, 2}}},
	} {
		f.Add(wire.Append(nil, m))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		m, err := new(wire.Parser).Parse(b)
		if err != nil || m.Type().Family() != wire.FamilyOverlay {
			return
		}
		n := newNet(t)
		n.found(3)
		n.run(2 * time.Second)
		n.nodes[0].Handle(n.nodes[0].peerFor(n.nodes[1]), m)
		n.nodes[0].flush()
		n.converge(noticeWithin)
	})
}
