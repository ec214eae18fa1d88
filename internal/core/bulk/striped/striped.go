// Package striped pushes a block through the overlay as stripes of erasure-coded shreds.
//
// The producer hands each stripe to one delegate. A delegate passes the
// stripe on as soon as it has it: to one delegate in each cell of the subtree that it was handed, and
// in the end straight to the members of its neighbourhood. That last hop pushes little more than is
// needed, and holds the spare stripes back for a top-up or a pull.
package striped

import (
	"math"
	"slices"

	"github.com/larkcast/larkcast/internal/core/bulk/known"
	"github.com/larkcast/larkcast/internal/core/bulk/spread"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/route"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// node is what all of a node's flights share.
type node struct {
	spread.Parts
	id      ident.ID
	router  *route.Router
	advisor advisor
	finder  *known.Finder
	intake  downlinkLoad
	queue   queue
	started env.Time
	// publishes says that the node has pushed a block of its own.
	publishes bool
	standings standings
	dealer    dealer
	// originating has the flights of this node whose stripes may not all be in the uplink yet.
	originating []*flight
	// forgotten has each producer's highest number whose budget has left the record of unfinished flights.
	forgotten map[ident.Key]uint64
}

// strategy keeps the flights, and passes each its messages.
type strategy struct {
	*node
	flights map[block.Ref]*flight
	order   []*flight // oldest first
	// incoming has the flights whose blocks were not whole when Busy last looked.
	incoming []*flight
	bytes    int        // that the flights are charged
	unshed   int        // the least of bytes since idle flights were last shed
	overflow *env.Timer // runs when shreds have taken those beyond their bound
	// unfinished has the budgets of the flights that ended before their block was saved, oldest first.
	unfinished []keptBudget
	// staging is the one flight that may have shreds waiting for their check, or nil.
	staging *flight
	refs    block.RefCache
}

// New is the spread.Maker of striped Kadcast.
func New(p spread.Parts) spread.Strategy {
	id := p.Self.ID()
	n := &node{Parts: p, id: id, router: route.New(id, p.Table), advisor: newAdvisor(), started: p.Env.Now(), forgotten: map[ident.Key]uint64{}}
	n.finder = known.NewFinder(p.Env, p.Pool, p.Hints)
	s := &strategy{node: n, flights: map[block.Ref]*flight{}}
	s.queue.timer = p.Env.NewTimer(s.reviewQueue)
	s.overflow = p.Env.NewTimer(func() { s.makeRoom(nil) })
	n.standings.timer = p.Env.NewTimer(n.inquire)
	n.dealer.timer = p.Env.NewTimer(n.deal)
	return s
}

func (s *strategy) Handle(from *peer.Peer, m wire.Message) {
	if shred, ok := m.(*wire.Shred); ok {
		s.onShred(from, shred)
		return
	}
	s.Settle()
	switch m := m.(type) {
	case *wire.Manifest:
		s.onManifest(from, m)
	case *wire.ListPiece:
		s.onListPiece(m)
	case *wire.Need:
		s.onNeed(from, m)
	case *wire.Ack:
		if f := s.flights[m.Block]; f != nil {
			f.onAck(from, m)
		}
	case *wire.Done:
		s.advisor.heed(from, m.Advice, s.isNeighbour)
		if f := s.flights[m.Block]; f != nil {
			if f.member(from).done = true; f.reserving {
				f.noteDone(from)
			}
		}
	case *wire.Audit:
		seen := &wire.Seen{Block: m.Block}
		if f := s.flights[m.Block]; f != nil {
			seen = f.testimony()
		}
		delay := s.queue.delay
		if m.Block == 0 && s.Unfinished != nil { // a producer's poll. To an audit this would excuse the delegates.
			delay = max(delay, s.Unfinished())
		}
		seen.QueueMs = uint16(min(delay.Milliseconds(), math.MaxUint16))
		s.Uplink.Reply(from, seen)
	case *wire.Inquiry:
		s.Uplink.Reply(from, s.standing())
	case *wire.Idle:
		s.onIdle(from, m)
	case *wire.Decline:
		if f := s.flights[m.Block]; f != nil {
			f.onDecline(from)
		}
	case *wire.Seen:
		if f := s.flights[m.Block]; f != nil {
			f.onSeen(from, m)
		}
	}
}

func (s *strategy) onShred(from *peer.Peer, m *wire.Shred) {
	_, down := s.Uplink.Rates()
	n := m.Count() // which all have one length
	s.intake.add(s.Env.Now(), n*len(m.Data), down)
	if s.staging == nil || s.staging.ref != m.Block {
		s.Settle()
		s.staging = s.flights[m.Block]
	}
	if s.staging == nil {
		s.Env.Add("drop_shred_of_unknown_block", n)
		return
	}
	for f := s.staging; m != nil; {
		m = f.onShreds(from, m)
	}
}

func (s *strategy) Settle() {
	if f := s.staging; f != nil {
		s.staging = nil
		if f.parts.Check(); f.room > 0 {
			s.recharge(f)
		}
	}
}

func (s *strategy) Announced(by *peer.Peer, ref block.Ref) {
	if f := s.flights[ref]; f != nil {
		f.member(by).done = true
	}
}

func (s *strategy) SayDone(ref block.Ref) {
	if f := s.flights[ref]; f != nil {
		// A push that is turned away has hardly begun, and each relay that is not told would send a stripe.
		if !f.saidDone && f.parts.Missing() > 0 {
			f.sayDone(slices.DeleteFunc(slices.Clone(s.neighbours()), func(p *peer.Peer) bool { return slices.Contains(f.senders, p) })...)
		}
		f.stopPush()
	}
}

func (s *strategy) Busy() bool {
	s.incoming = slices.DeleteFunc(s.incoming, func(f *flight) bool { return !f.collecting() && !f.arriving() })
	return slices.ContainsFunc(s.incoming, (*flight).arriving)
}

func (s *strategy) Saved(ref block.Ref) {
	s.SayDone(ref)
	if f := s.flights[ref]; f != nil {
		f.saved = true
	}
	s.unfinished = slices.DeleteFunc(s.unfinished, func(k keptBudget) bool { return k.ref == ref })
}

// neighbours returns the other members of the neighbourhood, as the table holds them.
func (n *node) neighbours() []*peer.Peer { return n.Table.Within(n.id.Subtree(n.Table.Depth())) }

func (n *node) isNeighbour(p *peer.Peer) bool { return !p.Gone && n.id.Shared(p.ID) >= n.Table.Depth() }
