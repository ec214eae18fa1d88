package fetch_test

import (
	"cmp"
	"crypto/sha256"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/core/bulk/fetch"
	"github.com/larkcast/larkcast/internal/core/bulk/serve"
	"github.com/larkcast/larkcast/internal/core/mesh/nettest"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/store/storetest"
)

const (
	linkRate = 100 * wire.Mbit
	oneWay   = 20 * time.Millisecond
	history  = 10 * time.Minute
)

// rig is fetchers and servers that are all each other's neighbours, in one process. Nothing is pushed.
type rig struct {
	*nettest.Network
	nettest.Host
	t     testing.TB
	env   *env.Env
	nodes []*node
}

type node struct {
	nettest.Table
	rig     *rig
	index   int
	disk    *memfs.FS
	store   *store.Store
	uplink  *uplink.Scheduler
	fetcher *fetch.Fetcher
	server  *serve.Server
	peers   []*peer.Peer // by index, with nil for itself
	up      float64      // its uplink, if that is not linkRate
	// backlog is how long each message to it waits, as in a TCP connection.
	backlog time.Duration
	// pushArrives and expected, in shreds, are what the fetcher is told of the push.
	pushArrives bool
	expected    map[block.Ref]int
	// alter sees each message as it leaves, and returns what to send instead, or nil.
	alter func(wire.Message) wire.Message

	fetched, failed []*block.Header
	sent            int // bytes of shreds
	received        int // bytes on the wire
}

func newRig(t testing.TB, size int) *rig {
	r := &rig{Network: nettest.New(time.Hour), t: t}
	r.env = r.Boot(r.Network, nettest.Process{})
	r.Rand = r.env.Rand
	for i := range size {
		n := &node{rig: r, index: i, disk: memfs.New(), peers: make([]*peer.Peer, size)}
		for k := range size {
			if key := (ident.Key{byte(k)}); k != i {
				address := netip.AddrPortFrom(netip.IPv6Loopback(), uint16(k))
				n.peers[k] = &peer.Peer{Key: key, ID: key.ID(), Addr: address, RTT: 2 * oneWay, Reachable: true, UpKbit: linkRate / wire.Kbit}
				n.Contacts = append(n.Contacts, n.peers[k])
			}
		}
		n.uplink = r.Connect(nettest.Link{Estimator: nettest.Rates(n.rates), Alter: &n.alter, Leave: n.leave})
		n.fetcher = fetch.New(fetch.Config{
			Env: r.env, Suite: suite.Real(), Table: n, Uplink: n.uplink, Fetched: n.save, Received: func() int { return n.received },
			Failed: func(t *fetch.Target, _ bool) { n.failed = append(n.failed, t.Header) },
		})
		n.fetcher.Push = n
		n.startServer()
		r.env.Every(time.Second, n.tick)
		r.nodes = append(r.nodes, n)
	}
	return r
}

// startServer gives the node a server that knows only what is on the disk, as after a crash.
func (n *node) startServer() {
	n.store = storetest.Open(n.rig.t, n.disk)
	n.server = serve.New(serve.Config{
		Env: n.rig.env, Suite: suite.Real(), Store: n.store, Uplink: n.uplink, Table: n,
		Unsaved: n.fetcher.Parts, Arrived: n.fetcher.Arrived, Poll: n.fetcher.Poll,
	})
}

func (n *node) tick() {
	n.server.Tick()
	if save := n.server.UnsavedBalance(0); save != nil {
		storetest.Must(n.rig.t, save())
	}
}

func (r *rig) run(d time.Duration) { r.Drive(d, func() bool { return false }) }

// await fails the test unless a node has fetched so many blocks within d.
func (n *node) await(d time.Duration, blocks int) {
	n.rig.t.Helper()
	if !n.rig.Drive(d, func() bool { return len(n.fetched) >= blocks }) {
		n.rig.t.Fatalf("node %d has %d of %d blocks after %v: %v", n.index, len(n.fetched), blocks, d, n.rig.env.Counts())
	}
}

func (n *node) save(t *fetch.Target, body []byte) bool {
	parts, age := t.Parts(), n.rig.env.Now()-t.Born
	storetest.Must(n.rig.t, n.store.Save(t.Header, body, age, n.rig.env.Now()))
	n.fetched = append(n.fetched, t.Header)
	n.fetcher.Remove(t)
	n.server.Saved(parts, age)
	return true
}

func (n *node) leave(p nettest.Packet) {
	n.sent += int(p.Tag.Payload)
	n.rig.Carry(oneWay+n.rig.nodes[p.To.Addr.Port()].backlog, false, func() {
		n.rig.Turn(func() {
			for _, m := range p.Messages {
				n.rig.nodes[p.To.Addr.Port()].receive(n, m)
			}
		})
	})
}

func (n *node) receive(from *node, m wire.Message) {
	p := n.peers[from.index]
	p.Heard, n.received = n.rig.env.Now(), n.received+uplink.WireSize(m)
	switch m := m.(type) {
	case *wire.Pull:
		n.server.Pull(p, m)
	case *wire.Seek:
		n.server.Seek(p, m)
	default:
		n.fetcher.Handle(p, m)
	}
}

func (n *node) rates() (up, down float64) {
	return cmp.Or(n.up, linkRate), cmp.Or(n.fetcher.Cap, linkRate)
}
func (n *node) Expects(ref block.Ref, _ time.Duration) int { return n.expected[ref] }
func (n *node) Busy() bool                                 { return n.pushArrives }
func (*node) SayDone(block.Ref)                            {}

// sample is a block and its encoding. Nothing here checks signatures.
type sample struct {
	*block.Header
	body  []byte
	coded *shred.Coded
}

func newSample(producer byte, seq uint64, size int) sample {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{producer, byte(seq), byte(seq >> 8)}).Read(body)
	h := &block.Header{Producer: ident.Key{0xff, producer}, Seq: seq, Hash: sha256.Sum256(body), Size: uint32(size), Beta: 3}
	return sample{Header: h, body: body}.committed(shred.Encode(body, 3))
}

func (s sample) committed(coded *shred.Coded) sample {
	s.coded, s.Root = coded, coded.Root()
	return s
}

// hold puts a block on a node's disk.
func (n *node) hold(b sample, age time.Duration) {
	storetest.Must(n.rig.t, n.store.Save(b.Header, b.body, age, n.rig.env.Now()))
	n.server.Saved(assembly.Of(b.Header, &shred.Body{Tree: b.coded.Tree, Bytes: b.body}), age)
}

// want has a node fetch a block that the given nodes claim.
func (n *node) want(b sample, age time.Duration, holders ...*node) *fetch.Target {
	t := &fetch.Target{Header: b.Header, Ref: b.Ref(), Born: n.rig.env.Now() - age}
	n.fetcher.Add(t)
	for _, h := range holders {
		t.Offer(n.peers[h.index], n.rig.env)
	}
	return t
}

// pushed gives a node the stripes that keep picks, as a push would.
func (n *node) pushed(b sample, keep func(stripe int) bool) *fetch.Target {
	t := n.want(b, 0)
	parts, l := n.fetcher.Collect(t), b.Layout()
	for i, data := range b.coded.Shreds {
		if keep(l.StripeOf(i)) {
			parts.AddProof(b.coded.Prove(b.Header, l.StripeOf(i)))
			parts.Add(new(peer.Peer), i, data)
		}
	}
	return t
}

// faulted reports whether a node holds anything against another.
func (n *node) faulted(other *node) bool { return n.peers[other.index].OwnScore(n.rig.env.Now()) < 1 }
