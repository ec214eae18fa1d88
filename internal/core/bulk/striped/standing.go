package striped

import (
	"math"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/route"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A sender meets each delegate too seldom to learn that it is idle, but the delegate's neighbours see it in every block. So each
// node keeps an account of its neighbours, and senders ask. See journal/idle-relays.md.

const (
	// A relay's debt grows by the stripes that it should have pushed, and each that it does push pays for paidPerStripe.
	// More excuses a relay that is merely far from the senders, and one that drops most of its stripes.
	paidPerStripe = 4
	// Each stripe of debt beyond freeDebt halves a relay's worth, mostHalvings times. It needs some work to clear its name.
	freeDebt, mostHalvings = 2, 5
	// An inquiry goes to so many witnesses in each neighbourhood, and their median counts. More outvote more liars.
	witnessesAsked = 5
	// newsShare is the part of a neighbourhood's uplink whose worth must change for a node to inquire about the others.
	newsShare = 0.1
	// A node also inquires after so many handoffs of wide blocks, which outlast the answer. Less follows a fault sooner.
	inquiryWorth = 128
	// What witnesses have said counts for hearsayLife, and is asked again after a third of that while it names anybody.
	hearsayLife = 15 * time.Second
)

// standings is what a node knows and has heard of how relays work.
type standings struct {
	accounts peer.Slot[account]
	// panels has the witnesses in each other neighbourhood. They were last asked at asked.
	panels   map[ident.Subtree]*panel
	asked    env.Time
	timer    *env.Timer
	again    bool // another follows, for the witnesses that have yet to see what this node has
	handoffs int  // of wide blocks, since then
	named    bool // the answers have named a relay
}

// account is the standing of one relay.
type account struct {
	// debt is in stripes, and for a neighbour. told is what it was at the latest inquiry.
	debt, told float64
	// heard is the worth by the word of its own neighbours, which counts until a time.
	heard float64
	until env.Time
}

// panel is the witnesses of one neighbourhood.
type panel struct {
	awaited []*peer.Peer
	answers []*wire.Idle
}

func worthAt(debt float64) float64 {
	if debt <= freeDebt {
		return 1
	}
	return math.Exp2(freeDebt - debt)
}

// worth returns the part of its share that a relay should be given.
func (n *node) worth(p *peer.Peer) float64 {
	switch a := n.standings.accounts.Find(p); {
	case a == nil:
		return 1
	case n.isNeighbour(p):
		return worthAt(a.debt)
	case n.Env.Now() < a.until:
		return a.heard
	}
	return 1
}

// reliance returns the part of a relay's claimed uplink that senders give work for. Plans must count no more.
func (n *node) reliance(p *peer.Peer) float64 {
	score := p.Score(n.Env.Now())
	return score * score * n.worth(p)
}

// enter changes a neighbour's debt.
func (n *node) enter(p *peer.Peer, stripes float64) {
	if stripes > 0 || n.standings.accounts.Find(p) != nil {
		a := n.standings.accounts.Of(p)
		a.debt = min(max(0, a.debt+stripes), freeDebt+mostHalvings)
	}
}

func (n *node) standing() *wire.Idle {
	m := &wire.Idle{}
	for _, p := range n.neighbours() {
		if worth := n.worth(p); worth < 1 && len(m.Relays) < wire.MaxIdle {
			m.Relays = append(m.Relays, wire.IdleRelay{Tag: p.Tag(), Worth: uint8(worth * 256)})
		}
	}
	return m
}

// considerInquiry has a node that others are likely to hand stripes to inquire, if its own neighbourhood has changed. That is a
// random sample of the network.
func (f *flight) considerInquiry() {
	s := &f.standings
	var total, changed, relays float64
	for _, p := range f.neighbours() {
		if a, up := s.accounts.Get(p), f.believed(p); p.Reachable {
			total, relays = total+up*worthAt(a.debt), relays+worthAt(a.debt)
			changed += up * math.Abs(worthAt(a.debt)-worthAt(a.told))
		}
	}
	up, _ := f.Uplink.Rates()
	if f.Table.Depth() == 0 || 4*up*relays < total && !f.publishes {
		return
	}
	news := changed > newsShare*total
	if news || s.named && f.Env.Now()-s.asked > hearsayLife/3 {
		s.again = s.again || news
		s.timer.Within(s.asked + f.farRoundTrips(1) - f.Env.Now())
	}
}

// noteHandoff has a busy sender inquire by itself. A producer sees no neighbour's work in its own block.
func (f *flight) noteHandoff() {
	if s := &f.standings; width(f.layout) > 1 {
		if s.handoffs++; s.handoffs >= inquiryWorth {
			s.timer.Within(s.asked + f.farRoundTrips(1) - f.Env.Now())
		}
	}
}

// inquire asks witnesses in every other neighbourhood of which the table has enough.
func (n *node) inquire() {
	s := &n.standings
	if n.crowded() || n.congested() {
		return
	}
	for _, p := range n.neighbours() {
		if a := s.accounts.Find(p); a != nil {
			a.told = a.debt
		}
	}
	n.Env.Count("inquiries")
	s.handoffs = 0
	s.panels, s.asked, s.named = map[ident.Subtree]*panel{}, n.Env.Now(), false
	for depth := 0; depth != route.Done; {
		step := n.router.Step(depth)
		for _, cell := range step.Cells {
			if cell.Last() && 2*len(cell.Relays) > witnessesAsked {
				s.panels[cell.Subtree] = n.inquireIn(cell)
			}
		}
		depth = step.Next
	}
	if s.again {
		s.again = false
		s.timer.Reset(n.farAmongNeighbours((*peer.Peer).SmoothedRTT))
	}
}

func (n *node) inquireIn(cell route.Cell) *panel {
	q := &panel{}
	for range witnessesAsked {
		w := n.witness(cell, func(p *peer.Peer) bool { return !slices.Contains(q.awaited, p) })
		if w == nil {
			break
		}
		q.awaited = append(q.awaited, w)
		n.Uplink.Send(w, wire.Control, &wire.Inquiry{})
	}
	return q
}

// onIdle takes an answer. Once most witnesses have given one, a relay is worth the median of what its neighbours among them say.
func (s *strategy) onIdle(from *peer.Peer, m *wire.Idle) {
	tree, q := s.panelOf(from)
	if q == nil {
		s.Env.Count("drop_idle_not_awaited")
		return
	}
	q.awaited = slices.DeleteFunc(q.awaited, func(p *peer.Peer) bool { return p == from })
	if q.answers = append(q.answers, m); 2*len(q.answers) <= witnessesAsked {
		return
	}
	for _, p := range s.Table.Within(tree) {
		if worth := q.median(p); worth < 1 || s.standings.accounts.Find(p) != nil {
			a := s.standings.accounts.Of(p)
			a.heard, a.until = worth, s.Env.Now()+hearsayLife
			s.standings.named = s.standings.named || worth < 1
		}
	}
	for _, f := range s.order {
		for _, cell := range [...]ident.Subtree{tree, {}} { // a producer's cell is the whole network
			if a := f.audits[cell]; a != nil {
				a.recall()
			}
		}
	}
}

// panelOf returns the panel that awaits a peer's answer, or nil, and its neighbourhood.
func (n *node) panelOf(p *peer.Peer) (ident.Subtree, *panel) {
	for depth := range ident.MaxDepth {
		if q := n.standings.panels[p.ID.Subtree(depth)]; q != nil && slices.Contains(q.awaited, p) {
			return p.ID.Subtree(depth), q
		}
	}
	return ident.Subtree{}, nil
}

// median returns a relay's worth by the answers so far. A tie is in its favour.
func (q *panel) median(p *peer.Peer) float64 {
	worths := make([]float64, 0, witnessesAsked)
	for _, answer := range q.answers {
		worths = append(worths, worthIn(answer, p))
	}
	slices.Sort(worths)
	return worths[len(worths)/2]
}

func worthIn(m *wire.Idle, p *peer.Peer) float64 {
	i := slices.IndexFunc(m.Relays, func(r wire.IdleRelay) bool { return r.Tag == p.Tag() })
	if i < 0 {
		return 1
	}
	return max(float64(m.Relays[i].Worth)/256, worthAt(freeDebt+mostHalvings))
}
