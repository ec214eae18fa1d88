// Package classic is textbook Kadcast, kept as the yardstick: a node takes in a whole block, checks
// it, and then sends whole copies to beta random peers in each bucket below the height it was given.
package classic

import (
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/core/bulk/spread"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/listing"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

const (
	parityPercent = 20
	// patience is how long after its last shred a block still counts as arriving.
	patience = time.Second
	// memory is how long a block is remembered, so that it is forwarded once.
	memory    = time.Minute
	maxBlocks = 1024
)

type transfer struct {
	parts    *assembly.Assembly // nil once there is nothing more to collect
	depth    int
	progress env.Time
}

type strategy struct {
	spread.Parts
	self   ident.ID
	blocks map[block.Ref]*transfer
	last   env.Time // when any block last made progress
}

// New is a spread.Maker.
func New(p spread.Parts) spread.Strategy {
	return &strategy{Parts: p, self: p.Self.ID(), blocks: map[block.Ref]*transfer{}, last: p.Env.Now() - patience}
}

func (s *strategy) remember(ref block.Ref) *transfer {
	t := &transfer{depth: wire.Leaf, progress: s.Env.Now()}
	s.blocks[ref] = t
	s.Env.After(memory, func() { delete(s.blocks, ref) })
	return t
}

func (s *strategy) Originate(h *block.Header, coded *shred.Coded, _ *listing.Coded) {
	s.remember(h.Ref())
	s.forward(h, coded, 0)
}

// Unqueued is zero, since a push enters the uplink whole.
func (*strategy) Unqueued() int { return 0 }

// TakesParityLater is false, since each relay codes the parity again, and has to prove it.
func (*strategy) TakesParityLater() bool { return false }

func (s *strategy) Resume(h *block.Header, coded *shred.Coded, _ wire.Stripes, _ time.Duration) bool {
	s.Originate(h, coded, nil)
	return true
}

func (s *strategy) Handle(from *peer.Peer, m wire.Message) {
	switch m := m.(type) {
	case *wire.Manifest:
		s.onManifest(m)
	case *wire.Shred:
		for t := s.blocks[m.Block]; m != nil && t != nil && t.parts != nil && t.parts.Missing() > 0; m = m.Next {
			if t.parts.Add(from, int(m.Index), m.Data) == assembly.Added {
				t.progress, s.last = s.Env.Now(), s.Env.Now()
			}
		}
	}
}

func (s *strategy) onManifest(m *wire.Manifest) {
	h := &m.Proof.Header
	ref := h.Ref()
	t := s.blocks[ref]
	if t != nil && t.parts == nil {
		return
	}
	if !h.WellFormed() || m.Depth > ident.MaxDepth || !shred.Check(m.Proof) {
		s.Env.Count("drop_bad_manifest")
		return
	}
	if t == nil {
		if len(s.blocks) >= maxBlocks {
			s.Env.Count("drop_too_many_blocks")
			return
		}
		parts := s.collect(h, ref)
		if parts == nil {
			return
		}
		t = s.remember(ref)
		t.parts = parts
		parts.Hold() // for good, since the copies that it forwards point into the body
	}
	t.parts.AddProof(m.Proof)
	if int(m.Depth) < t.depth {
		t.depth = int(m.Depth)
		s.Handed(ref, t.depth)
	}
}

// collect also takes in a block that is saved already, for a node forwards only once it was given a height.
func (s *strategy) collect(h *block.Header, ref block.Ref) *assembly.Assembly {
	switch s.Ledger.Admit(h) {
	case spread.Wanted:
		return s.Ledger.Collect(ref)
	case spread.Held:
		return assembly.New(h, assembly.Config{Env: s.Env, Buffer: s.Suite.Buffer(h), Added: func(*peer.Peer, int) {}, Changed: func() { s.Saved(ref) }})
	case spread.Refused, spread.Forged:
	}
	return nil
}

func (s *strategy) Saved(ref block.Ref) {
	t := s.blocks[ref]
	if t == nil || t.parts == nil || t.parts.State() != assembly.Complete {
		return
	}
	h, body := t.parts.Header, t.parts.Body()
	t.parts = nil
	var coded *shred.Coded
	s.Env.Start(env.Job{
		Work: env.Encode, Units: len(body), Arithmetic: assembly.Encoding(h.Layout(), false),
		Run:  func() { coded = s.Suite.Encode(body, int(h.Beta)) },
		Done: func() { s.forward(h, coded, t.depth) },
	})
}

// forward queues whole copies, first in, first out, for the largest buckets first.
func (s *strategy) forward(h *block.Header, coded *shred.Coded, depth int) {
	ref, l := h.Ref(), coded.Layout
	shreds := min(l.Total, l.Data+(l.Data*parityPercent+99)/100)
	stripes := make([]*assembly.Stripe, l.StripeOf(shreds-1)+1)
	for i := range stripes {
		stripes[i] = assembly.Cut(h, ref, coded, i)
	}
	for bucket := depth; bucket < ident.MaxDepth; bucket++ {
		delegates := slices.Clone(s.Table.Within(s.self.Bucket(bucket)))
		if len(delegates) == 0 {
			continue
		}
		var whole []wire.Message
		for _, stripe := range stripes {
			whole = append(whole, &wire.Manifest{Depth: uint8(bucket + 1), Proof: stripe.Proof})
			whole = stripe.Append(whole, stripe.Have)
		}
		s.Env.Rand.Shuffle(len(delegates), func(i, j int) { delegates[i], delegates[j] = delegates[j], delegates[i] })
		for _, to := range delegates[:min(len(delegates), int(h.Beta))] {
			s.Uplink.Queue(uplink.Run{To: to, Class: wire.Live, Block: ref, Messages: whole})
		}
	}
}

func (s *strategy) Expects(ref block.Ref, age time.Duration) int {
	if t := s.blocks[ref]; age < patience || t != nil && s.Env.Now()-t.progress < patience {
		return math.MaxInt32
	}
	return 0
}

func (s *strategy) Busy() bool { return s.Env.Now()-s.last < patience/10 }

func (*strategy) Settle() {}

func (*strategy) Announced(*peer.Peer, block.Ref) {}

func (*strategy) SayDone(block.Ref) {}

// Queued implements spread.Strategy. Textbook Kadcast takes no notice of queues.
func (*strategy) Queued(*peer.Peer, block.Ref, time.Duration) {}

// MayList is false: textbook Kadcast has no head start.
func (*strategy) MayList() bool { return false }
