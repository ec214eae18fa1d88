// Package bulk moves signed bodies between nodes. It pushes a new one, pulls what a push leaves missing, serves
// what the node holds, and measures how long each took. Its owner decides which bodies are wanted, and saves them.
//
// Invariants:
//   - The owner screens every message, but for those of hints, before anything else sees it.
//   - Nothing is collected or relayed of a body whose header the owner has not admitted.
//   - The owner gets a body only once it matches its header. Before that it may only write it where it does not count.
package bulk

import (
	"cmp"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/core/bulk/fetch"
	"github.com/larkcast/larkcast/internal/core/bulk/hints"
	"github.com/larkcast/larkcast/internal/core/bulk/latency"
	"github.com/larkcast/larkcast/internal/core/bulk/serve"
	"github.com/larkcast/larkcast/internal/core/bulk/spread"
	"github.com/larkcast/larkcast/internal/core/bulk/window"
	"github.com/larkcast/larkcast/internal/core/mesh"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/listing"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// Owner is the service whose bodies are moved.
type Owner interface {
	// Screen sees each message first, and reports whether it is to be handled.
	Screen(from *peer.Peer, m wire.Message) bool
	// Admit judges a pushed header. If it is Wanted, the owner has called Want for it.
	Admit(h *block.Header) spread.Verdict
	// AdmitHint judges the header of a new hint, and charges it to its key if it is Wanted.
	AdmitHint(h *block.Header) spread.Verdict
	// Sealed says that so many bytes of a key's admitted hints are in one of its saved bodies.
	Sealed(producer ident.Key, bytes int)
	// MayPredateRun reports whether an admitted body may have been published before this node last started.
	MayPredateRun(h *block.Header) bool
	// Awaited returns the transfer of a body that is not saved yet, and its trace. One that
	// has only been announced has a trace and no transfer. Any other has neither.
	Awaited(ref block.Ref) (*Transfer, *latency.Trace)
	// Grew says that more of a wide body is Final in its assembly.
	Grew(ref block.Ref)
	// Complete offers a valid body. If it is refused, it is offered again later.
	Complete(ref block.Ref, body []byte) bool
	// SignParity has one of this node's keys sign for parity. It calls done once, unless the signer never answers.
	SignParity(producer ident.Key, message []byte, done func(sig block.Signature, signed bool))
	// Failed says that nobody delivered a body. If refuted, the fault is not this node's link.
	Failed(ref block.Ref, refuted bool)
}

// Transfer is one body on its way to this node.
type Transfer struct {
	fetch.Target
	// Downtime is what Born leaves out, by the word of the peer that gave it.
	Downtime time.Duration
	Pushed   bool
	Trace    latency.Trace
}

// Published returns when the body was, as far as peers' clocks tell.
func (t *Transfer) Published() env.Time { return t.Born - t.Downtime }

// Config is what a Mover needs.
type Config struct {
	Env          *env.Env
	Self         ident.Key
	Suite        suite.Suite
	Store        *store.Store
	Table        peer.Table
	NeighbourLag *peer.NeighbourLag
	Uplink       uplink.Sender
	// DownMbit is the downlink's configured rate, within which catch-up keeps, or zero.
	DownMbit float64
	// Received returns the bytes on the wire of all that has reached the node.
	Received func() int
	// Strategy is how new bodies are pushed.
	Strategy spread.Maker
	// Pool, if set, holds transactions that bodies may list.
	Pool listing.Pool
	// Timed, if set, is called for each saved body that another node published while this one was running.
	Timed func(latency.Timing)
	// Saving, if set, is called for each body from another node before it is written. live says that Timed will follow.
	Saving func(h *block.Header, age time.Duration, live bool)
}

// Mover is one node's side of the push and the pull.
type Mover struct {
	refs block.RefCache // of the manifests that come and go

	// Window tells the owner when to hold its own bodies back.
	Window *window.Window

	env    *env.Env
	suite  suite.Suite
	store  *store.Store
	timed  func(latency.Timing)
	saving func(*block.Header, time.Duration, bool)
	owner  Owner

	strategy    spread.Strategy
	fetcher     *fetch.Fetcher
	server      *serve.Server
	meter       *latency.Meter
	held        heldPushes
	hints       *hints.Store
	recentHints []block.Ref
}

// New returns an idle Mover. Its owner is named with Service.
func New(c Config) *Mover {
	b := &Mover{Window: window.New(c.Env, c.Uplink, c.NeighbourLag), env: c.Env, suite: c.Suite, store: c.Store, timed: c.Timed, saving: c.Saving, meter: latency.NewMeter(c.Env)}
	b.held = heldPushes{env: c.Env, handle: b.push, byRef: map[block.Ref]*heldPush{}}
	b.hints = hints.New(c.Env, c.Suite, b.stopHint)
	b.fetcher = fetch.New(fetch.Config{
		Env: c.Env, Self: c.Self.ID(), Suite: c.Suite, Table: c.Table, NeighbourLag: c.NeighbourLag, Uplink: c.Uplink, Cap: c.DownMbit * wire.Mbit,
		Received: c.Received,
		Fetched:  b.fetched,
		Failed:   b.failed,
		Wide:     func(h *block.Header) bool { return !h.IsHint() && c.Store.Stages(int(h.Size)) },
		Grew:     func(t *fetch.Target) { b.owner.Grew(t.Ref) },
	})
	b.server = serve.New(serve.Config{
		Env: c.Env, Suite: c.Suite, Store: c.Store, Uplink: c.Uplink, Self: c.Self.ID(), Table: c.Table,
		Unsaved: func(ref block.Ref) *assembly.Assembly { return cmp.Or(b.fetcher.Parts(ref), b.hints.Parts(ref)) },
		Arrived: b.fetcher.Arrived, Poll: b.fetcher.Poll,
	})
	b.strategy = c.Strategy(spread.Parts{
		Env: c.Env, Self: c.Self, Suite: c.Suite, Table: c.Table, NeighbourLag: c.NeighbourLag, Uplink: c.Uplink,
		Ledger: b, Behind: b.fetcher.Behind, CatchingUp: b.fetcher.CatchingUp,
		Unfinished: func() time.Duration { return b.Window.Queued(b.fetcher.Unfinished()) },
		Queues:     func(delay time.Duration) { b.Window.Queues(delay) },
		Parity:     b.parity, Pool: c.Pool, Hints: b.hints, Handed: func(block.Ref, int) { c.Env.Count("subtrees_taken") },
	})
	b.fetcher.Push = b.strategy
	return b
}

// Service returns the push and the pull as a service of the mesh, which works for an owner. Call it once, before any event.
func (b *Mover) Service(owner Owner) mesh.Service {
	b.owner = owner
	return mesh.Service{
		Families: []wire.Family{wire.FamilySpread, wire.FamilyPull},
		Handle:   b.handle,
		Heard:    func(_ *peer.Peer, waited time.Duration) { b.meter.Waited(waited) },
		Closed:   func(*peer.Peer) { b.strategy.Settle() }, // while the peer is still known
		Flush:    b.strategy.Settle,
	}
}

func (b *Mover) handle(from *peer.Peer, m wire.Message, waited time.Duration) {
	if !b.ofHint(m) && !b.owner.Screen(from, m) {
		return
	}
	switch m := m.(type) {
	case *wire.Pull:
		b.server.Pull(from, m)
	case *wire.Seek:
		b.server.Seek(from, m)
	case *wire.Proofs:
		b.fetcher.Handle(from, m)
		b.Stamped(from, m.Block, m.Stamp, waited)
	case *wire.Chunk, *wire.Lack, *wire.Offer:
		b.fetcher.Handle(from, m)
	case *wire.Seen:
		b.Window.Heard(from, m)
		b.push(from, m, waited)
	default:
		b.push(from, m, waited)
	}
}

// push gives a message to the strategy, unless its push is held.
func (b *Mover) push(from *peer.Peer, m wire.Message, waited time.Duration) {
	if s, ok := m.(*wire.Shred); ok && b.held.keep(s.Block, from, m, waited) {
		return
	}
	if p, ok := m.(*wire.ListPiece); ok && b.held.keep(p.Block, from, m, waited) {
		return
	}
	manifest, ok := m.(*wire.Manifest)
	if !ok || manifest.Proof == nil {
		b.strategy.Handle(from, m)
		return
	}
	ref := b.refs.Of(&manifest.Proof.Header)
	if b.held.keep(ref, from, m, waited) {
		return
	}
	b.strategy.Handle(from, m) // which may begin the hold
	if !b.held.keep(ref, from, m, waited) {
		b.Stamped(from, ref, manifest.Stamp, waited)
	}
}

// Admit implements spread.Ledger.
func (b *Mover) Admit(h *block.Header) spread.Verdict {
	admit := b.owner.Admit
	if h.IsHint() {
		admit = b.admitHint
	}
	verdict := admit(h)
	if verdict == spread.Pending && !b.held.begin(h.Ref()) {
		return spread.Refused
	}
	return verdict
}

// Judged says that a body is no longer Pending.
func (b *Mover) Judged(ref block.Ref) { b.held.release(ref) }

// MayPredateRun implements spread.Ledger.
func (b *Mover) MayPredateRun(h *block.Header) bool { return b.owner.MayPredateRun(h) }

// Collect implements spread.Ledger.
func (b *Mover) Collect(ref block.Ref) *assembly.Assembly {
	if hint := b.hints.Get(ref); hint != nil {
		return b.fetcher.Collect(&hint.Target)
	}
	t, _ := b.owner.Awaited(ref)
	return b.fetcher.Collect(&t.Target)
}

// Send pushes a body of this node's own, which is already on disk. Peers count its latency from the given time. list may be nil.
func (b *Mover) Send(h *block.Header, coded *shred.Coded, list *listing.Coded, published env.Time) {
	b.meter.Remember(h, latency.Estimate{At: published})
	b.Window.Pushed(h, int(h.Size)-b.hints.Bytes(h))
	b.strategy.Originate(h, coded, list)
}

// Unqueued returns the bytes of this node's own pushes that have yet to enter the uplink.
func (b *Mover) Unqueued() int { return b.strategy.Unqueued() }

// Want has a body fetched. That ends with the owner's Failed, or with Cancel. After Complete it counts as load until then.
func (b *Mover) Want(t *Transfer) {
	b.fetcher.Add(&t.Target)
	if !t.Pushed {
		b.guess(t)
	}
}

// Hurry has a wanted body fetched ahead of those that wait to be saved.
func (b *Mover) Hurry(t *Transfer) { b.fetcher.Hurry(&t.Target) }

// Cancel forgets a body, if it was wanted.
func (b *Mover) Cancel(t *Transfer) { b.fetcher.Remove(&t.Target) }

// Announced says that a peer claims to have saved a body.
func (b *Mover) Announced(by *peer.Peer, ref block.Ref) { b.strategy.Announced(by, ref) }

// Saved says that a body of some age is on disk, however it came.
func (b *Mover) Saved(parts *assembly.Assembly, age time.Duration) {
	b.strategy.Saved(parts.Ref)
	b.hints.Saved(parts, func(bytes int) { b.owner.Sealed(parts.Header.Producer, bytes) })
	b.server.Saved(parts, age)
	b.Window.Saved(parts.Header.Producer, parts.Layout.Size, age)
}

// Read calls use with a saved body, now or later, unless it cannot be read. The bytes are valid only until use returns.
func (b *Mover) Read(h *block.Header, ref block.Ref, use func(body []byte)) {
	b.server.WithBody(h, ref, func(body []byte) {
		if body != nil {
			use(body)
		}
	})
}

// Busy reports whether a push is arriving.
func (b *Mover) Busy() bool { return b.strategy.Busy() }

// Pace returns what spaces the requests for bodies, and has to know of other services' requests.
func (b *Mover) Pace() *fetch.Fetcher { return b.fetcher }

// PullRate returns the bytes a second that have been pulled lately.
func (b *Mover) PullRate() float64 { return b.fetcher.Rate() }

// Tick frees what has not been of use lately. The owner calls it about once a second.
func (b *Mover) Tick() {
	b.server.Tick()
	b.hints.Tick()
}

// Unsaved returns the change that brings the store's record of the upload budget up to date, or nil.
func (b *Mover) Unsaved() func() error { return b.server.UnsavedBalance(b.Window.Write()) }

// SendsFirstCopies reports whether the node is answering for a block that has not spread.
func (b *Mover) SendsFirstCopies() bool { return b.server.SendsFirstCopies() }
