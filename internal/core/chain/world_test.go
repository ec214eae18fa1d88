package chain_test

import (
	"cmp"
	"crypto/ed25519"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk"
	"github.com/larkcast/larkcast/internal/core/bulk/latency"
	"github.com/larkcast/larkcast/internal/core/bulk/spread"
	"github.com/larkcast/larkcast/internal/core/chain"
	"github.com/larkcast/larkcast/internal/core/mesh"
	"github.com/larkcast/larkcast/internal/core/mesh/ask"
	"github.com/larkcast/larkcast/internal/core/mesh/nettest"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/env/envtest"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/listing"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/signer"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	"github.com/larkcast/larkcast/internal/storage/stream"
)

const (
	linkRate = 12.5e6
	oneWay   = 20 * time.Millisecond
	// Retention is short, so that tests pass through it quickly.
	window, grace = 6 * time.Minute, 3 * time.Minute
)

var crypto = suite.Real()

// world is a few chains in virtual time. Every node is every other's neighbour, messages go through
// the real codec and scheduler, and nothing is pushed: blocks travel by fetch alone.
type world struct {
	archives []*node // those that a lookup finds
	t        *testing.T
	paths    *nettest.Network
	clock    envtest.Clock
	network  *network.Network
	nodes    []*node
	traffic  *traffic
	// parted says whether two nodes cannot reach each other.
	parted func(a, b int) bool
	// walled, if set, parts nodes for good, whatever isolate does.
	walled func(a, b int) bool
	// seed is the only bootstrap node: the first to start.
	seed *node
	// seedListed says that the seed finds its own address among the bootstrap addresses.
	seedListed bool
	// forgetful says that a node knows only of the peers that it has met.
	forgetful bool
}

type node struct {
	received int // bytes on the wire

	*chain.Chain
	nettest.Host
	Store *store.Store
	// Validate and Saved are those of chain.Config. A test may set them for the rest of a run.
	Validate func(*block.Header) judge.Verdict
	Saved    func(*block.Header)

	world    *world
	index    int
	private  ed25519.PrivateKey
	key      ident.Key
	disk     *memfs.FS
	window   time.Duration // of its store, if not the usual one
	limit    int64         // of its store, or zero
	env      *env.Env      // nil while the node is down
	uplink   *uplink.Scheduler
	bulk     *bulk.Mover
	services []mesh.Service
	pusher   struct{ spread.Strategy } // a test may put in another
	// timed, if set, gets the timing of each live block.
	timed func(latency.Timing)
	// saving, if set, is told the age of each body that is about to be written.
	saving func(h *block.Header, age time.Duration)
	peers  map[int]*peer.Peer
	nat    bool
	up     float64 // its uplink, if that is not linkRate
	// ip is its address, if that is not the loopback one.
	ip netip.Addr
	// second is another address at which it answers, if it has one.
	second netip.AddrPort
	// moved is how far its port is from its index.
	moved int
	// bootstrap, if set, is its bootstrap list in place of the world's seed.
	bootstrap []chain.BootstrapName
	// sentry, if set, is its only peer, apart from secondSentry.
	sentry, secondSentry *node
	// own is its operator's own trusted peers.
	own []*node
	// remembered is its peers file.
	remembered []netip.AddrPort
	peersLost  bool
	// strangers is how many of the last nodes are kept out of its table.
	strangers int
	signers   []signer.Signer
	signing   time.Duration // how long a remote signer takes
	// checkpoint is given to each start.
	checkpoint []store.Position
	// confirmed is its record of what earlier runs have had confirmed.
	confirmed map[ident.Key]store.Position
	// alter sees each message as it leaves, and returns what to send instead, or nil.
	alter func(wire.Message) wire.Message
	sent  [wire.Classes]int
	// sync, if set, is how long each write takes. They take turns.
	sync, diskFree time.Duration
	// reportDelay is how long after a write the chain hears of it.
	reportDelay time.Duration
	// late is how long it waits for a processor after a timer is due.
	late time.Duration
	// crawlDelay and lastCall are what CrawlPace returns.
	crawlDelay, lastCall time.Duration
	// crawling, if set, is called when the node calls the peers that it knows.
	crawling func()
	// untested says that it has yet to check whether it can be dialed.
	untested bool
	proxied  bool // its peers reach it through a proxy, and have proven public addresses in distinct subnets
}

// newWorld starts size nodes, of which the first are producers, and waits until all are ready.
func newWorld(t *testing.T, size, producers int) *world {
	t.Helper()
	w := idleWorld(t, size, producers)
	for _, n := range w.nodes {
		n.start()
	}
	w.ready(w.nodes...)
	w.until(time.Second, "they remember each other", func() bool {
		return !slices.ContainsFunc(w.nodes, func(n *node) bool { return len(n.Store.Peers()) < size })
	})
	return w
}

func idleWorld(t *testing.T, size, producers int) *world {
	w := &world{t: t, traffic: newTraffic(t), paths: nettest.New(time.Second), parted: func(int, int) bool { return false }}
	w.clock, w.paths.Epoch = w.paths.Clock, time.Unix(1e9, 0)
	var keys []ident.Key
	for i := range size {
		private := keyOf(i)
		w.nodes = append(w.nodes, &node{world: w, index: i, private: private, key: ident.KeyOf(private), disk: memfs.New()})
	}
	for i := range producers {
		keys = append(keys, ident.KeyOf(keyOf(i)))
	}
	w.network = network.New("test", 3, keys, nil)
	w.network.Confirmations = min(3, size-1)
	return w
}

func keyOf(i int) ed25519.PrivateKey {
	seed := [ed25519.SeedSize]byte{byte(i), byte(i >> 8)}
	return ed25519.NewKeyFromSeed(seed[:])
}

func (w *world) wall() time.Time { return w.paths.Epoch.Add(w.clock.Now()) }

func (w *world) run(d time.Duration) { w.clock.Run(d) }

// until runs until a condition holds, which must be within d of virtual time.
func (w *world) until(d time.Duration, what string, done func() bool) {
	w.t.Helper()
	if !w.clock.RunUntil(d, done) {
		for _, n := range w.nodes {
			if n.env != nil {
				w.t.Logf("node %d: %+v %v", n.index, n.Status(), n.env.Counts())
			}
		}
		w.t.Fatalf("not within %v: %s", d, what)
	}
}

func (w *world) ready(nodes ...*node) {
	w.t.Helper()
	w.until(30*time.Second, "the nodes are ready", func() bool {
		return !slices.ContainsFunc(nodes, func(n *node) bool { return !n.Ready() })
	})
}

// spread waits until every running node holds the blocks.
func (w *world) spread(headers ...*block.Header) {
	w.t.Helper()
	w.until(10*time.Second, "every node has the blocks", func() bool {
		return !slices.ContainsFunc(w.nodes, func(n *node) bool { return n.env != nil && !n.Paused && !n.holds(headers...) })
	})
}

// isolate parts the given nodes from the others. With none it heals the network.
func (w *world) isolate(nodes ...int) {
	w.parted = func(a, b int) bool {
		return slices.Contains(nodes, a) != slices.Contains(nodes, b) || w.walled != nil && w.walled(a, b)
	}
}

// redial opens the sessions that a restart inside a partition has left missing, as the overlay would.
func (w *world) redial() {
	for _, n := range w.nodes {
		for _, other := range w.nodes {
			if other != n && n.env != nil && other.env != nil && !w.parted(n.index, other.index) {
				n.turn(func() { n.meet(other) })
			}
		}
	}
}

func (n *node) start() {
	w := n.world
	w.seed = cmp.Or(w.seed, n)
	var seed [32]byte
	_, _ = w.clock.Entropy.Read(seed[:])
	late := func(d time.Duration) time.Duration { return d + n.late }
	var e *env.Env
	e = n.Boot(w.paths, nettest.Process{Seed: seed, Late: late, Start: func(job env.Job) {
		done := w.clock.Now() + 2*time.Millisecond
		if job.Work == env.Sign {
			done += n.signing
		}
		if job.Work == env.Write && n.sync > 0 {
			n.diskFree = max(n.diskFree, w.clock.Now()) + n.sync
			done = n.diskFree
		}
		w.clock.After(done-w.clock.Now(), func() {
			if n.env != e {
				return
			}
			job.Run()
			if job.Work == env.Write && n.reportDelay > 0 {
				w.clock.After(n.reportDelay, func() { n.report(e, job.Done) })
			} else {
				n.report(e, job.Done)
			}
		})
	}})
	s, err := store.Open(n.disk, store.Options{Suite: crypto, Now: e.Now(), Wall: w.wall(), Window: cmp.Or(n.window, window), Grace: grace, Limit: n.limit})
	if err != nil {
		w.t.Fatal(err)
	}
	n.env, n.peers = e, map[int]*peer.Peer{}
	n.uplink = n.Connect(nettest.Link{Estimator: n, Alter: &n.alter, Leave: n.leave})
	crowd := peer.NewNeighbourLag(e, func() []*peer.Peer { return nil })
	n.pusher.Strategy = noPush{}
	n.bulk = bulk.New(bulk.Config{
		Env: e, Self: n.key, Suite: crypto, Store: s, Table: n, NeighbourLag: crowd, Uplink: n.uplink,
		Received: func() int { return n.received },
		Strategy: func(spread.Parts) spread.Strategy { return &n.pusher },
		Saving: func(h *block.Header, age time.Duration, _ bool) {
			if n.saving != nil {
				n.saving(h, age)
			}
		},
		Timed: func(t latency.Timing) {
			if n.timed != nil {
				n.timed(t)
			}
		},
	})
	n.uplink.Stamp = n.bulk.Stamp
	n.Store, n.Validate, n.Saved = s, nil, func(*block.Header) {}
	n.Chain = chain.New(chain.Config{
		Env: e, Key: n.private, Network: w.network, Suite: crypto, Store: s, Table: n, Uplink: n.uplink, Asker: ask.New(e),
		NeighbourLag: crowd, Bulk: n.bulk, Archives: n, Trust: trustedOf(n.own),
		Bootstrap: n.bootstrapNames(), PrivatePeers: n.privateKeys(), Signers: n.signers, Checkpoint: n.checkpoint, Remembered: n.remembered,
		Confirmed: n.confirmed, PeersLost: n.peersLost, Validate: n.validate, Saved: func(h *block.Header) { n.Saved(h) },
	})
	n.services = []mesh.Service{n.bulk.Service(n.Owner()), n.Service()}
	for _, other := range w.nodes {
		if other != n && other.env != nil && !w.parted(n.index, other.index) {
			n.meet(other)
			other.meet(n)
		}
	}
	n.Wake()
}

func (n *node) validate(h *block.Header) judge.Verdict {
	if n.Validate == nil {
		return judge.Accept
	}
	return n.Validate(h)
}

// report tells a run of the node that a job is done, after its pause if it is in one.
func (n *node) report(run *env.Env, done func()) {
	if n.env == run && n.Paused {
		n.world.clock.After(oneWay, func() { n.report(run, done) })
	} else if n.env == run {
		n.turn(done)
	}
}

func (n *node) meet(other *node) *peer.Peer {
	if n.peers[other.index] == nil {
		n.peers[other.index] = &peer.Peer{Key: other.key, ID: other.key.ID(), Addr: other.address(), RTT: 2 * oneWay, Reachable: true, Abilities: wire.Own(), Met: n.env.Now()}
		n.Service().PeersChanged()
	}
	return n.peers[other.index]
}

func (n *node) address() netip.AddrPort {
	return netip.AddrPortFrom(cmp.Or(n.ip, netip.IPv6Loopback()), uint16(n.index+n.moved))
}

// swapAddresses gives each of two nodes that are down the other's address.
func (w *world) swapAddresses(a, b *node) { a.moved, b.moved = b.index-a.index, a.index-b.index }

// at returns the node that has an address.
func (w *world) at(addr netip.AddrPort) *node {
	n := w.nodes[addr.Port()]
	return w.nodes[n.index+n.moved]
}

func (n *node) bootstrapNames() []chain.BootstrapName {
	switch w := n.world; {
	case n.bootstrap != nil:
		return n.bootstrap
	case n != w.seed || w.seedListed:
		return chain.BootstrapAt(w.seed.address())
	}
	return nil
}

func (n *node) Bootstrap(each func(netip.AddrPort, *peer.Peer)) {
	for _, name := range n.bootstrapNames() {
		for _, addr := range name.Others {
			if other := n.world.at(addr); addr != other.address() && addr != other.second {
				each(addr, nil)
			} else if other != n {
				each(addr, n.peers[other.index])
			}
		}
	}
}

func (n *node) Dialable(p *peer.Peer) bool {
	if p == nil {
		return !n.untested
	}
	other := n.world.at(p.Addr)
	return other.sentry == nil && !other.nat
}

func (n *node) Origin(p *peer.Peer) netip.AddrPort {
	if n.proxied {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 19, byte(p.Addr.Port()), 1}), p.Addr.Port())
	}
	return p.Addr
}

func (n *node) Proven() bool { return n.Reachable() }

func (n *node) Disproved() bool { return false }

func (n *node) Transport() wire.Transport { return wire.UDP }

func (n *node) FoundAt(addr netip.AddrPort) ident.Key {
	if other := n.world.at(addr); addr == other.second && n.peers[other.index] != nil {
		return other.key
	}
	return ident.Key{}
}

func (n *node) IsOwn(addr netip.AddrPort) bool { return addr == n.address() }

func (n *node) EachPeer(each func(*peer.Peer)) {
	for i := range n.world.nodes {
		if p := n.peers[i]; p != nil {
			each(p)
		}
	}
}

func (n *node) Crawl([]netip.AddrPort) {
	if n.crawling != nil {
		n.crawling()
	}
}

func (n *node) CrawlPace() (time.Duration, env.Time) { return n.crawlDelay, n.lastCall }
func (n *node) ResetCrawl()                          {}
func (n *node) EndCrawl()                            {}
func (n *node) Recall(*peer.Peer)                    {}
func (n *node) Probe(*peer.Peer)                     {}
func (n *node) CrawlMissing(*peer.Peer)              {}

// AllPresent takes the node to know of every node that has ever run.
func (n *node) AllPresent() bool {
	return n.world.forgetful || !slices.ContainsFunc(n.world.nodes, func(other *node) bool { return other != n && other.Chain != nil && n.peers[other.index] == nil })
}

func (n *node) Joined() bool { return true }

func (n *node) Untested() bool { return false }

func (n *node) Lookup(uint64, int, func([]*peer.Peer)) { n.world.t.Error("a lookup among neighbours") }

func (n *node) kill() {
	n.Crash()
	n.env = nil
}

// restart brings the node back, on another disk if one is given.
func (n *node) restart(disk *memfs.FS) {
	if disk != nil {
		n.disk = disk
	}
	n.start()
}

func (n *node) pause(paused bool) {
	n.Paused = paused
	n.Wake()
}

// turn is one pass of a driver's loop.
func (n *node) turn(event func()) { n.Turn(event) }

func (n *node) leave(p nettest.Packet) {
	w, to := n.world, n.world.at(p.To.Addr)
	w.traffic.note(n, to, p)
	n.sent[p.Tag.Class] += p.Size + wire.IPOverhead
	if w.parted(n.index, to.index) {
		return
	}
	w.paths.Carry(oneWay, false, func() {
		for _, m := range p.Messages {
			to.receive(n, m)
		}
	})
}

func (n *node) receive(from *node, m wire.Message) {
	n.turn(func() {
		p := n.meet(from)
		p.Heard, n.received = n.env.Now(), n.received+uplink.WireSize(m)
		n.Service().Resumed()
		n.Service().Heard(p, 0)
		for _, s := range n.services {
			if slices.Contains(s.Families, m.Type().Family()) {
				s.Handle(p, m, 0)
			}
		}
	})
}

func (n *node) Rates() (up, down float64) { return cmp.Or(n.up, linkRate), linkRate }
func (n *node) Depth() int                { return 0 }
func (n *node) Sent(int)                  {}
func (n *node) Reachable() bool           { return !n.nat && !n.untested }
func (n *node) BehindSentries() bool      { return n.sentry != nil }
func (n *node) Version() uint64           { return uint64(len(n.peers)) }

func (n *node) privateKeys() (keys []ident.Key) {
	for _, other := range n.world.nodes {
		if other.sentry == n {
			keys = append(keys, other.key)
		}
	}
	return keys
}

func (n *node) Private() (peers []*peer.Peer) {
	for i, other := range n.world.nodes {
		if (other.sentry == n || other.secondSentry == n) && n.peers[i] != nil {
			peers = append(peers, n.peers[i])
		}
	}
	return peers
}

// Within also stands in for the overlay's keepalives.
func (n *node) Within(ident.Subtree) (peers []*peer.Peer) {
	for i, other := range n.world.nodes[:len(n.world.nodes)-n.strangers] {
		if p := n.peers[i]; p != nil && other.sentry == nil && (n.sentry == nil || n.sentry == other || n.secondSentry == other) {
			if other.env != nil && !other.Paused && !n.world.parted(n.index, i) {
				p.Heard = n.env.Now()
			} else if n.env.Now()-p.Heard > 5*time.Second {
				p.Missed(n.env.Now())
			}
			peers = append(peers, p)
		}
	}
	return peers
}

type noPush struct{}

func (noPush) Originate(*block.Header, *shred.Coded, *listing.Coded)                {}
func (noPush) Resume(*block.Header, *shred.Coded, wire.Stripes, time.Duration) bool { return true }
func (noPush) Handle(*peer.Peer, wire.Message)                                      {}
func (noPush) MayList() bool                                                        { return false }
func (noPush) Unqueued() int                                                        { return 0 }
func (noPush) TakesParityLater() bool                                               { return false }
func (noPush) Settle()                                                              {}
func (noPush) Queued(*peer.Peer, block.Ref, time.Duration)                          {}
func (noPush) Announced(*peer.Peer, block.Ref)                                      {}
func (noPush) Expects(block.Ref, time.Duration) int                                 { return 0 }
func (noPush) SayDone(block.Ref)                                                    {}
func (noPush) Busy() bool                                                           { return false }
func (noPush) Saved(block.Ref)                                                      {}

// offer publishes, and returns the latest progress, which later reports update.
func (n *node) offer(body []byte, seq uint64) *chain.Progress {
	progress := new(chain.Progress)
	n.turn(func() { n.Publish(chain.Request{Seq: seq, Body: body}, func(p chain.Progress) { *progress = p }) })
	return progress
}

// submit publishes, and waits for the first report.
func (n *node) submit(r chain.Request) *chain.Progress {
	n.world.t.Helper()
	p := new(chain.Progress)
	n.turn(func() { n.Publish(r, func(step chain.Progress) { *p = step }) })
	n.world.until(15*time.Second, "the publish is answered", func() bool { return p.Err != nil || p.Header != nil })
	return p
}

// confirm waits for a publish's confirmation.
func (w *world) confirm(p *chain.Progress) *block.Header {
	w.t.Helper()
	w.until(10*time.Second, "the block is confirmed", func() bool { return p.Confirmed || p.Err != nil })
	if p.Err != nil {
		w.t.Fatal(p.Err)
	}
	return p.Header
}

// answer publishes, and waits for the first report.
func (n *node) answer(body []byte, seq uint64) *chain.Progress {
	n.world.t.Helper()
	p := n.offer(body, seq)
	n.world.until(time.Second, "the publish is answered", func() bool { return p.Err != nil || p.Header != nil })
	return p
}

// publish waits for the confirmation of a new block.
func (n *node) publish(size int) *block.Header {
	n.world.t.Helper()
	return n.world.confirm(n.offer(n.world.body(size), 0))
}

func (w *world) body(size int) []byte {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(w.clock.Rand.Uint32()), byte(w.clock.Rand.Uint32()), byte(w.clock.Rand.Uint32())}).Read(body)
	return body
}

// sign makes a block outside any node.
func (w *world) sign(producer int, seq uint64, prev ident.Hash, body []byte) *block.Header {
	h := &block.Header{Producer: ident.KeyOf(keyOf(producer)), Seq: seq, Prev: prev, Hash: crypto.Sum(body), Root: shred.Encode(body, 3).Root(), Size: uint32(len(body)), Beta: 3}
	h.Sig = crypto.Sign(keyOf(producer), h.Signed(w.network.Name))
	return h
}

// push hands a node a block as a strategy would.
func (n *node) push(h *block.Header, body []byte) {
	n.turn(func() { n.pushShreds(h, body, h.Layout().Data) })
}

// pushShreds pushes the first so many shreds, and reports whether the block was admitted.
func (n *node) pushShreds(h *block.Header, body []byte, count int) bool {
	if n.bulk.Admit(h) != spread.Wanted {
		return false
	}
	if parts, coded := n.bulk.Collect(h.Ref()), shred.Encode(body, int(h.Beta)); parts != nil {
		for i := range count {
			parts.AddProof(coded.Prove(h, coded.Layout.StripeOf(i)))
			parts.Add(new(peer.Peer), i, coded.Shreds[i])
		}
	}
	return true
}

func (n *node) holds(headers ...*block.Header) bool {
	return !slices.ContainsFunc(headers, func(h *block.Header) bool { return !n.Store.Has(h) })
}

func (n *node) count(name env.Counter) uint64 { return n.env.Counts()[name] }

// events drains a follower.
func events(f *stream.Follower) (all []stream.Event) {
	for e, ok := f.Next(); ok; e, ok = f.Next() {
		all = append(all, e)
	}
	return all
}

// mute is an alter that withholds block data.
func mute(m wire.Message) wire.Message {
	if m.Type() == wire.TypeChunk {
		return nil
	}
	return m
}
