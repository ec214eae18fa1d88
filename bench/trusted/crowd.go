package main

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larkcast/larkcast/bench/internal/rig"
	"github.com/larkcast/larkcast/internal/core"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/session"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/host/machine"
	"github.com/larkcast/larkcast/internal/host/udp"
	"github.com/larkcast/larkcast/internal/lab/misbehave"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	// A caller that takes summaries still sends one in residualPolls of its Digests and polls of votes.
	residualPolls = 30
	behindNAT     = 0.28
	// After a restart, three in five callers keep other trusted nodes, and call this one only for startTakes.
	startTakes = 15 * time.Second
	// producers is how many callers dial as those do.
	producers = 20
)

// These are the overlay's.
var dialBackoff, crowdedBackoff = env.Backoff{First: time.Second / 2, Last: 4 * time.Second}, env.Backoff{First: 4 * time.Second, Last: 8 * time.Second}

// model is a machine that keeps the latest polls of its whole nodes, for the callers to copy.
type model struct {
	machine.Real
	digest atomic.Pointer[wire.Digest]
	tally  atomic.Pointer[wire.VoteTally]
}

func (m *model) NewCore(c core.Config) *core.Node {
	n := core.New(c)
	misbehave.Intercept(n.Uplink, func(_ *peer.Peer, sent wire.Message) wire.Message {
		switch sent := sent.(type) {
		case *wire.Digest:
			m.digest.Store(new(*sent))
		case *wire.VoteTally:
			if sent.Poll {
				m.tally.Store(new(*sent))
			}
		}
		return sent
	})
	return n
}

// crowd runs all callers on one socket, each at an address of its own.
type crowd struct {
	env     *env.Env
	socket  udp.Socket
	trusted ident.Key
	model   *model
	byAddr  map[netip.Addr]*caller
	out     []wire.Datagram

	served, producersServed, sent, received atomic.Int64
}

func newCrowd(trusted ident.Key, m *model) *crowd {
	c := &crowd{
		env: env.New([32]byte{}, rig.Now(), time.Now(), slog.Default(), nil), socket: rig.Must(udp.Listen(fmt.Sprint("0.0.0.0:", *port+wholeNodes+1), udp.DefaultBuffer)),
		trusted: trusted, model: m, byAddr: map[netip.Addr]*caller{},
	}
	for i := range *callers {
		c.env.After(*joining*time.Duration(i)/time.Duration(*callers), func() { c.start(i) })
	}
	go c.run()
	return c
}

func (c *crowd) run() {
	for {
		got, more := c.socket.Read()
		c.env.SetClock(rig.Now(), time.Now())
		for _, d := range got {
			c.byAddr[d.Local].receive(d)
		}
		c.env.FireTimers()
		c.received.Add(int64(len(got)))
		c.sent.Add(int64(len(c.out)))
		if c.socket.Write(c.out); !more {
			c.socket.Wait(c.env.Deadline()-rig.Now(), 0)
		}
		c.out = c.out[:0]
	}
}

// caller is one session with the trusted node, and that session's session.Host.
type caller struct {
	*crowd
	addr               netip.Addr
	layer              *session.Layer
	session            *session.Session
	producer, answered bool
	until              env.Time // when it leaves
}

func (c *crowd) start(i int) {
	_, key, _ := ed25519.GenerateKey(c.env.Entropy) // which never fails
	n := &caller{crowd: c, addr: netip.AddrFrom4([4]byte{127, 1, byte(i >> 8), byte(i)}), producer: i%(*callers/producers) == 1, until: env.Never}
	if *restart && c.env.Rand.IntN(5) >= 2 && !n.producer {
		n.until = c.env.Now() + startTakes
	}
	n.layer = session.New(session.Config{
		Env: c.env, Key: key, Network: networkName, Crypto: session.Noise(), Host: n, Send: n.emit, Urgent: func(netip.AddrPort) bool { return n.producer && !*polling },
	})
	c.byAddr[n.addr] = n
	n.dial(0)
}

func (n *caller) dial(pause time.Duration) {
	n.layer.Dial(address(0), session.Attempts-1, func(_ *session.Session, err error) {
		backoff := dialBackoff
		if errors.Is(err, session.ErrBusy) && !*polling && !n.producer {
			backoff = crowdedBackoff
		}
		if pause = backoff.Next(pause); err != nil && n.env.Now() < n.until {
			n.env.After(time.Duration(float64(pause)*(0.75+n.env.Rand.Float64()/2)), func() { n.dial(pause) })
		}
	})
}

func (n *caller) emit(d wire.Datagram) bool {
	d.Local, d.Bytes = n.addr, slices.Clone(d.Bytes)
	n.out = append(n.out, d)
	return true
}

func (n *caller) send(m wire.Message) {
	if d, ok := n.layer.Seal(n.session, m, nil); ok {
		n.emit(d)
	}
}

// claims has wire.Private only to stay out of the trusted node's table, as nearly all of a large network does.
func claims() wire.Claims {
	return wire.Claims{UpKbit: 20_000, DownKbit: 100_000, Flags: wire.Keep | wire.Settled | wire.Private}
}

func (n *caller) receive(d wire.Datagram) {
	_, contents := n.layer.Open(d)
	if contents == nil {
		return
	}
	for _, m := range contents.Messages {
		switch m := m.(type) {
		case *wire.Ping:
			n.send(&wire.Pong{Nonce: m.Nonce, Claims: claims(), Observed: address(0)})
		case *wire.Digest:
			n.send(&wire.Heads{Nonce: m.Nonce, Ready: true})
		case *wire.Word:
			if !n.answered {
				n.served.Add(1)
			}
			if !n.answered && n.producer {
				n.producersServed.Add(1)
			}
			n.answered = true
		}
	}
}

func (n *caller) ask(kind wire.WordKind, query []byte) {
	n.send(&wire.AskWord{Signer: n.trusted, Kind: kind, Query: query})
}

func (n *caller) Opened(*session.Session, bool) {
	digest, tally := func() { n.send(n.model.digest.Load()) }, func() { n.send(n.model.tally.Load()) }
	keys := func() { n.ask(wire.WordKeys, wire.Marshal(new(wire.KeysQuery))) }
	n.send(&wire.Ping{Claims: claims()})
	n.send(&wire.Find{Target: n.env.Rand.Uint64(), Depth: 6, Limit: wire.MaxContacts}) // the depth stands in for the answers, which would end the search
	n.send(new(wire.Check))
	n.ask(wire.WordSeals, nil)
	var first func()
	first = func() {
		if !n.answered && n.env.Now() < n.until {
			digest()
			keys()
			n.env.After(600*time.Millisecond+2*n.session.Lag(), first)
		}
	}
	first()
	if *polling {
		n.repeat(3*time.Second, digest)
		n.repeat(2*time.Second, tally)
		n.repeat(5*time.Second, keys)
		return
	}
	n.send(new(wire.AskSummaries))
	n.repeat(time.Minute, func() { n.send(new(wire.AskSummaries)) })
	if n.env.Rand.Float64() < behindNAT {
		n.repeat(30*time.Second, func() { n.send(new(wire.Keepalive)) }) // two between renewals
	}
	n.repeat(residualPolls*3*time.Second, digest)
	n.repeat(residualPolls*2*time.Second, tally)
	if *restart { // the first half minute
		n.repeat(2*time.Second, tally)
	}
}

// repeat is Env.Every with a phase of its own.
func (n *caller) repeat(period time.Duration, do func()) {
	var t *env.Timer
	t = n.env.After(time.Duration(n.env.Rand.Int64N(int64(period))), func() {
		if n.env.Now() < n.until {
			t.Reset(period + n.session.Respite())
			do()
		}
	})
}

func (n *caller) Admit(ident.ID, netip.AddrPort, *session.Session) *session.Session {
	n.session = new(session.Session)
	return n.session
}

func (n *caller) Session(ident.ID) *session.Session         { return n.session }
func (n *caller) SessionAt(netip.AddrPort) *session.Session { return n.session }
func (n *caller) Renewed(*session.Session, bool)            {}
func (n *caller) Closed(*session.Session)                   {}
func (n *caller) Visited(netip.AddrPort, session.Visit)     {}
