// Package fetch pulls the bodies of blocks from the peers that have saved them.
//
// The receiver drives everything: it asks for short runs of chunks, keeps a window for each peer
// that follows that peer's delay and loss, and paces its requests to its own downlink.
package fetch

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/ident"
	"github.com/larkcast/larkcast/internal/peer"
	"github.com/larkcast/larkcast/internal/spread"
	"github.com/larkcast/larkcast/internal/suite"
	"github.com/larkcast/larkcast/internal/uplink"
	"github.com/larkcast/larkcast/internal/wire"
)

const (
	// liveFor is the age up to which a block is fetched ahead of catch-up.
	liveFor = 10 * time.Second
	// CommonAfter is the age from which a block is asked of peers that have not claimed it.
	CommonAfter = 3 * time.Second
	// waryFor is how long no shunned peer is turned to after one has forged data again.
	waryFor = 2 * time.Second
	// maxHolders is how many claimants of one block are remembered.
	maxHolders = 12
)

// Target is a block to fetch. Its owner may add holders at any time.
type Target struct {
	Header *block.Header
	Ref    block.Ref
	Born   env.Time // when it was published
	// Dogged doubles the patience with holders that do not deliver.
	Dogged bool
	// Missed says that it was published before the node was there to get it, which makes it history.
	Missed bool
	// Stale says that it is known to be older than Born makes it, which does too.
	Stale   bool
	holders []*peer.Peer
}

// Live reports whether the block goes ahead of catch-up.
func (t *Target) Live(now env.Time) bool { return now-t.Born < liveFor && !t.Missed && !t.Stale }

// Offer notes that a peer claims to have the block. Once the list is full, a newcomer takes a random
// place in it, so that early false claims cannot keep true ones out, but never the producer's.
func (t *Target) Offer(p *peer.Peer, e *env.Env) {
	switch {
	case slices.Contains(t.holders, p):
	case len(t.holders) < maxHolders:
		t.holders = append(t.holders, p)
	default:
		i := e.Rand.IntN(maxHolders)
		if t.holders[i].Key == t.Header.Producer {
			i = (i + 1) % maxHolders
		}
		t.holders[i] = p
	}
}

// Holders returns the peers that have claimed the block.
func (t *Target) Holders() []*peer.Peer { return t.holders }

// Offered reports whether any peer has claimed the block.
func (t *Target) Offered() bool { return len(t.holders) > 0 }

// Config is what a Fetcher needs.
type Config struct {
	Env    *env.Env
	Suite  suite.Suite
	Self   ident.ID
	Table  peer.Table
	Uplink uplink.Sender
	// Cap is the downlink's configured rate in bytes a second, which is not exceeded, or zero.
	Cap float64
	// Yield reports whether catch-up should leave most of the downlink to a push.
	Yield func() bool
	// Lagging, if set, reports whether a push is taking so long that catch-up should leave it nearly all.
	Lagging func() bool
	// Stuck, if set, reports whether the node cannot save. It then asks for nothing as live, for it would
	// take a holder's few places from peers that can pass the block on.
	Stuck func() bool
	// Fetched takes a body whose hash is its header's.
	Fetched func(t *Target, body []byte)
	// Failed tells that nobody delivered. If refuted, a holder that was still in touch failed to,
	// so the fault is not this node's link.
	Failed func(t *Target, refuted bool)
}

// Fetcher runs the transfers that it is given. The caller bounds their number and size.
type Fetcher struct {
	Config
	transfers []*transfer // in order of their start
	sources   []*source
	timer     *env.Timer
	pace      pacer
	recruited env.Time
	waryUntil env.Time
	// pushedUntil is when the queues behind the last push are taken to have drained.
	pushedUntil env.Time
}

// New returns an idle Fetcher.
func New(c Config) *Fetcher {
	f := &Fetcher{Config: c}
	f.timer = c.Env.NewTimer(f.review)
	return f
}

// Start begins a transfer, which ends with Fetched, Failed or Cancel. It builds on what a push has brought.
func (f *Fetcher) Start(t *Target, pushed spread.Collection) {
	f.transfers = append(f.transfers, newTransfer(t, pushed))
	f.timer.Within(reviewSoon)
}

// Cancel ends a transfer in silence.
func (f *Fetcher) Cancel(ref block.Ref) {
	if t := f.transfer(ref); t != nil {
		f.end(t)
	}
}

// Rate returns the bytes a second that have been arriving lately.
func (f *Fetcher) Rate() float64 { return f.pace.measured(f.Env.Now()) }

// Chunk takes one chunk. Those that answer another part's requests are ignored.
func (f *Fetcher) Chunk(from *peer.Peer, m *wire.Chunk) {
	t := f.transfer(m.Block)
	if t == nil {
		return
	}
	index := int(m.Index)
	if !t.expects(index, from) {
		f.Env.Count("drop_chunk_not_awaited")
		return
	}
	if len(m.Data) != t.layout.ShredLen(index) {
		f.forged(t, from)
		return
	}
	if t.contradicts(index, m.Data) {
		f.Env.Count("drop_chunk_against_proof")
		t.distrust(doubt{from, index, m.Data})
		if s := f.source(from); s != nil {
			s.withdraw(t)
		}
		f.timer.Within(reviewSoon)
		return
	}
	now := f.Env.Now()
	t.accept(index, from, m.Data)
	t.salvage(index)
	f.pace.arrived(now, len(m.Data))
	f.Env.Add("fetched_bytes", len(m.Data))
	if s := f.source(from); s != nil && s.arrived(now, t, index, now < f.pushedUntil) {
		f.timer.Within(reviewSoon)
	}
	if t.complete() {
		f.rebuild(t)
	}
}

// Lack takes a peer's refusal.
func (f *Fetcher) Lack(from *peer.Peer, m *wire.Lack) {
	t, s := f.transfer(m.Block), f.source(from)
	if t == nil || s == nil || !s.refused(f.Env.Now(), t, m.Busy) {
		return
	}
	f.timer.Within(reviewSoon)
}

func (f *Fetcher) transfer(ref block.Ref) *transfer {
	for _, t := range f.transfers {
		if t.Ref == ref {
			return t
		}
	}
	return nil
}

func (f *Fetcher) end(t *transfer) {
	t.over = true
	f.transfers = slices.DeleteFunc(f.transfers, func(other *transfer) bool { return other == t })
	for _, s := range f.sources {
		s.withdraw(t)
	}
}

func (f *Fetcher) forged(t *transfer, p *peer.Peer) {
	delete(t.lacked, p)
	if t.strikes[p] = patience; t.desperate {
		f.waryUntil = f.Env.Now() + waryFor
	}
	f.Env.Count("drop_chunk_forged")
	p.Forged(f.Env.Now())
}

// rebuild checks a complete transfer. Chunks carry no proof, so a wrong hash blames nobody in
// particular: the block is then taken from one peer at a time, and the good copy shows who lied.
func (f *Fetcher) rebuild(t *transfer) {
	for _, s := range f.sources {
		s.withdraw(t)
	}
	var (
		body   []byte
		ok     bool
		chunks = t.chunks
	)
	f.Env.Start(env.Job{
		Work: env.Rebuild, Units: t.layout.Size,
		Run: func() { body, ok = f.Suite.Rebuild(t.Header, chunks) },
		Done: func() {
			if t.over {
				return
			}
			if !ok {
				f.Env.Count("drop_fetched_block_wrong")
				if liar := t.spoil(); liar != nil {
					f.forged(t, liar)
				}
				f.timer.Within(reviewSoon)
				return
			}
			for _, liar := range t.liars(body) {
				f.forged(t, liar)
			}
			f.end(t)
			f.Fetched(t.Target, body)
		},
	})
}
