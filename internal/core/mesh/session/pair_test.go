package session_test

import (
	"crypto/ed25519"
	"log/slog"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// world carries datagrams between a few nodes, each in 10 ms of virtual time.
type world struct {
	now    env.Time
	nodes  []*node
	flying []flight
	log    []flight
	drop   func(flight) bool
	runs   byte
}

type flight struct {
	from netip.AddrPort
	wire.Datagram
}

// node is a session.Host that admits everybody.
type node struct {
	*session.Layer
	world    *world
	env      *env.Env
	key      ed25519.PrivateKey
	addr     netip.AddrPort
	local    netip.Addr // at which datagrams come in
	sessions []*session.Session
	got      []wire.Message
	proven   bool
}

func newPair() (w *world, a, b *node) {
	w = &world{}
	return w, w.add("10.0.0.1:1", "test"), w.add("10.0.0.2:2", "test")
}

func connectedPair() (w *world, a, b *node) {
	w, a, b = newPair()
	a.dial(b)
	w.run(100 * time.Millisecond)
	return w, a, b
}

func (w *world) add(addr, network string) *node {
	seed := [32]byte{byte(len(w.nodes) + 1)}
	n := &node{world: w, key: ed25519.NewKeyFromSeed(seed[:]), addr: netip.MustParseAddrPort(addr)}
	w.nodes = append(w.nodes, n)
	n.start(network)
	return n
}

func (n *node) start(network string) {
	w := n.world
	w.runs++
	n.env, n.sessions = env.New([32]byte{w.runs}, w.now, time.Time{}, slog.New(slog.DiscardHandler), nil), nil
	n.Layer = session.New(session.Config{Env: n.env, Key: n.key, Network: network, Crypto: session.Noise(), Host: n, Retain: n.Retain, Send: n.emit})
}

func (n *node) emit(d wire.Datagram) bool {
	n.world.flying = append(n.world.flying, flight{n.addr, d})
	return true
}

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end; {
		w.now += 10 * time.Millisecond
		flying := w.flying
		w.flying, w.log = nil, append(w.log, flying...)
		for _, n := range w.nodes {
			n.env.SetClock(w.now, time.Time{})
			for _, f := range flying {
				if f.Addr == n.addr && (w.drop == nil || !w.drop(f)) {
					n.receive(f.from, f.Bytes)
				}
			}
			n.env.FireTimers()
		}
	}
}

func (n *node) receive(from netip.AddrPort, b []byte) {
	if _, contents := n.Open(wire.Datagram{Addr: from, Local: n.local, Size: len(b), Bytes: b}); contents != nil {
		n.got = append(n.got, contents.Messages...)
	}
}

// dial returns where the outcome will be.
func (n *node) dial(to *node) *error {
	outcome := new(error)
	n.Dial(to.addr, session.Attempts, func(_ *session.Session, err error) { *outcome = err })
	return outcome
}

// seal returns a datagram for the node's only peer.
func (n *node) seal() wire.Datagram {
	d, _ := n.Seal(n.sessions[0], &wire.Ping{}, nil)
	return d
}

// mustTalk checks that two nodes have one session each, which works both ways.
func mustTalk(t *testing.T, a, b *node) {
	t.Helper()
	if len(a.sessions) != 1 || len(b.sessions) != 1 || a.sessions[0].Key != ident.KeyOf(b.key) || b.sessions[0].Key != ident.KeyOf(a.key) {
		t.Fatalf("they have %d and %d sessions, or with the wrong keys", len(a.sessions), len(b.sessions))
	}
	a.got, b.got = nil, nil
	a.emit(a.seal())
	b.emit(b.seal())
	if a.world.run(10 * time.Millisecond); len(a.got) != 1 || len(b.got) != 1 {
		t.Fatalf("they got %d and %d messages", len(a.got), len(b.got))
	}
}

func (n *node) find(match func(*session.Session) bool) *session.Session {
	if i := slices.IndexFunc(n.sessions, match); i >= 0 {
		return n.sessions[i]
	}
	return nil
}

func (n *node) Session(id ident.ID) *session.Session {
	return n.find(func(s *session.Session) bool { return s.ID == id })
}

func (n *node) SessionAt(addr netip.AddrPort) *session.Session {
	return n.find(func(s *session.Session) bool { return s.Addr == addr })
}

func (n *node) Closed(s *session.Session) {
	n.sessions = slices.DeleteFunc(n.sessions, func(other *session.Session) bool { return other == s })
}

func (*node) Retain(*session.Session) *session.Session { return new(session.Session) }

func (*node) Admit(ident.ID, netip.AddrPort, *session.Session) *session.Session {
	return new(session.Session)
}
func (n *node) Opened(s *session.Session, _ bool) { n.sessions = append(n.sessions, s) }
func (*node) Renewed(*session.Session, bool)      {}
func (n *node) Visited(_ netip.AddrPort, v session.Visit) {
	n.proven = n.proven || v == session.StrangerDialBack || v == session.StrangerHello
}
