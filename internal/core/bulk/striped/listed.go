package striped

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/bulk/known"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/listing"
	"github.com/larkcast/larkcast/internal/proto/shred"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A block with a list of known spans is pushed parity first, since parity fills whatever a node lacks. To each member it
// is then a smaller block, of as many shreds as that member needs. The list's pieces travel with the first stripes.
// See journal/known-transactions.md.

// listLead is how many times the stripes that bring a list carry pieces to a member, before the usual surplus. Less
// saves upload, and leaves the whole block to the pull when many stripes are lost.
const listLead = 3.5

// listed is a flight's part in its block's head start.
type listed struct {
	list *known.Search // nil for a plain block
	// asked is how many shreds the relays take this node to need, and wanted a block of as many as it does.
	asked  int
	wanted block.Layout
	// sure says that no lookup is awaited any more.
	sure bool
	// unaided says that the node was done before any top-up or pull was due.
	unaided bool
	// hinted is how many of the block's bytes this node had seen as hints when the flight began.
	hinted int
}

// MayList implements spread.Strategy.
func (*node) MayList() bool { return true }

// indexOf returns a stripe's place in the order of the push.
func (f *flight) indexOf(number int) int {
	if f.list == nil {
		return number
	}
	return (number + f.layout.Stripes() - f.layout.DataStripes()) % f.layout.Stripes()
}

// numberOf is the inverse of indexOf.
func (f *flight) numberOf(index int) int {
	if f.list == nil {
		return index
	}
	return (index + f.layout.DataStripes()) % f.layout.Stripes()
}

// shrunk returns the block as it is to a node that needs so many shreds, and the stripes that bring the list.
func (f *flight) shrunk(shreds int) block.Layout {
	l := f.layout
	if f.list != nil {
		l.Data = min(l.Data, max(shreds, f.list.Stripes()*l.StripeLen))
		l.Size = min(l.Size, l.Data*l.ShredSize)
	}
	return l
}

// common returns how many stripes every node needs. Only those are audited.
func (f *flight) common() int {
	if f.list == nil {
		return f.layout.DataStripes()
	}
	return f.shrunk(int(f.list.Outline.Least)).DataStripes()
}

// onOutline takes the outline of a checked manifest. The first true one holds, even if stripes have come without it.
func (f *flight) onOutline(from *peer.Peer, o *wire.Outline) {
	if o == nil || f.list != nil || f.own || from.Banned(f.Env.Now()) {
		return
	}
	if !listing.Fits(o, f.layout) || !f.Suite.Verify([]suite.Signed{{Key: f.header.Producer, Message: listing.Signed(o, f.header), Sig: o.Sig}})[0] {
		f.Env.Count("drop_bad_outline")
		from.Forged(f.Env.Now())
		return
	}
	// A sentry takes the whole push, for its private peers, unless the list has only hints, which it has copied to them.
	if f.sure = len(f.Table.Private()) > 0 && o.Least < o.Unpooled || !known.Reads(o, f.finder.Holds(), f.layout.Data); f.sure {
		f.adopt(f.finder.Search(f.header, o, nil))
		f.need(f.layout.Data)
	} else {
		f.adopt(f.finder.Search(f.header, o, f.onFound))
	}
}

// adopt turns the flight to the order of a block with a list.
func (f *flight) adopt(list *known.Search) {
	data := f.layout.DataStripes()
	f.list, f.seen, f.fan, f.reach = list, slices.Concat(f.seen[data:], f.seen[:data]), nil, 0
	clear(f.received)
	f.survey, f.offered = newSurvey(f.layout.Stripes()), 0
	f.expect(known.Expected(list.Outline, f.finder.Holds()))
	f.progress.tail = env.Never
	for _, m := range f.members {
		f.allot(m, f.expected(m.Peer))
	}
	for _, d := range f.inOrder {
		d.index, d.leaf = f.indexOf(d.number), nil
		for _, p := range d.leaves {
			if d.number >= data {
				f.paceLeaf(d, f.member(p))
			}
		}
	}
}

// expect has the node wait for so many shreds. Its relays never push less than they have been told.
func (f *flight) expect(shreds int) {
	f.asked, f.wanted = max(f.asked, shreds), f.shrunk(shreds)
	f.pushed, f.progress.layout = f.advisor.advice.stripes(f.shrunk(f.asked)), f.wanted
}

// expected returns how many shreds a peer needs, unless it says otherwise.
func (f *flight) expected(p *peer.Peer) int {
	if f.list == nil {
		return f.layout.Data
	}
	return known.Expected(f.list.Outline, f.advisor.holds(p))
}

// allot sets how much is pushed to a member that needs so many shreds.
func (f *flight) allot(m *member, shreds int) {
	a := f.advisor.of(m.Peer)
	m.needs, m.limit = shreds, f.stripesFor(a, f.shrunk(shreds))
	if f.list != nil && known.Reads(f.list.Outline, f.advisor.holds(m.Peer), f.layout.Data) {
		m.listLimit = a.stripes(f.shrunk(int(listLead * float64(f.shrunk(0).Data))))
	}
}

// reachOf returns how many stripes a top-up pushes to a member: as many for each that it needs as to this node, and at
// most all that there are.
func (f *flight) reachOf(m *member) int { return f.scaled(f.reach, m) }

// scaled is reachOf for any reach.
func (f *flight) scaled(reach int, m *member) int {
	if f.list == nil || reach == 0 {
		return reach
	}
	wide := advice{push: widePush}
	return min(f.layout.Stripes(), reach*wide.stripes(f.shrunk(m.needs))/wide.stripes(f.shrunk(f.asked)))
}

// pushedTo returns how many stripes this node expects the last hop to push to a peer.
func (f *flight) pushedTo(p *peer.Peer) int {
	if f.list == nil {
		return f.pushed
	}
	return f.member(p).limit
}

// meanPushed is the mean of pushedTo in the neighbourhood.
func (f *flight) meanPushed() int {
	neighbours, sum := f.neighbours(), f.pushed
	for _, p := range neighbours {
		sum += f.pushedTo(p)
	}
	return sum / (1 + len(neighbours))
}

// lead completes a stripe's manifest, and returns it with the pieces that follow it if those are wanted.
func (f *flight) lead(manifest *wire.Manifest, pieces bool) []wire.Message {
	messages := append(make([]wire.Message, 0, 1+f.layout.StripeLen), manifest)
	if f.list == nil {
		return messages
	}
	if manifest.Outline = f.list.Outline; pieces {
		messages = f.list.Append(messages, f.indexOf(int(manifest.Proof.Stripe)))
	}
	return messages
}

// leafFor returns a stripe as it is pushed to a member.
func (f *flight) leafFor(d *duty, m *member) []wire.Message {
	compose := func(pieces bool) []wire.Message {
		return d.stripe.Append(f.lead(&wire.Manifest{Depth: wire.Leaf, Shreds: uint16(d.sent), Proof: d.stripe.Proof}, pieces), d.sent)
	}
	if m.listLimit > 0 && (d.index < m.listLimit || d.index >= m.limit) {
		return compose(true)
	}
	if d.leaf == nil {
		d.leaf = compose(false)
	}
	return d.leaf
}

func (s *strategy) onListPiece(m *wire.ListPiece) {
	f := s.flights[m.Block]
	if f == nil || f.list == nil || f.room == 0 {
		s.Env.Count("drop_list_piece_not_awaited")
		return
	}
	f.list.Add(m)
}

// onFound takes what the node holds of the body, and how many shreds it needs.
func (f *flight) onFound(held *shred.Known, needs int) {
	if f.over {
		return
	}
	if f.parts.Know(held); !f.sure || needs > f.asked {
		f.sure = true
		f.need(needs)
	}
}

// need tells the relays how many shreds this node needs: at once if they would push too few, which it reports.
func (f *flight) need(shreds int) (short bool) {
	news, before := f.finder.Learn(f.list.Outline, shreds), f.pushed
	f.expect(shreds)
	short = f.collecting() && !f.saidDone && f.pushed > before+1
	m := &wire.Need{Block: f.ref, Shreds: uint16(shreds), Holds: f.finder.Holds()}
	for _, p := range f.neighbours() {
		switch {
		case !p.Reachable && !slices.Contains(f.senders, p):
		case short:
			f.Uplink.Send(p, wire.Control, m)
		case news:
			f.Uplink.Piggyback(p, settle, func() wire.Message { return &wire.Need{Block: m.Block, Holds: f.finder.Holds()} })
		}
	}
	if short {
		f.Env.Count("needs_raised")
		f.progress.tail, f.progress.earliest = env.Never, f.Env.Now()+f.farRoundTrips(topUpWait)
	}
	return short
}

// doWithout asks for the whole block if a push has ended and the pool is slow to answer. It reports whether the push is worth waiting for.
func (f *flight) doWithout() bool {
	if f.list != nil && f.list.AwaitsHints() {
		return true
	}
	if f.list == nil || f.sure || f.list.Began == env.Never {
		return false
	}
	if f.Env.Now()-f.list.Began < pullHorizon+f.pause() {
		return true
	}
	f.sure = true
	f.Env.Count("lookups_late")
	return f.need(f.layout.Data)
}

func (s *strategy) onNeed(from *peer.Peer, need *wire.Need) {
	s.advisor.heedHolding(from, need.Holds, s.isNeighbour)
	f := s.flights[need.Block]
	if f == nil || f.list == nil || need.Shreds == 0 {
		return
	}
	m := f.member(from)
	before := max(m.limit, f.reachOf(m))
	f.allot(m, max(m.needs, int(need.Shreds)))
	m.limit = max(m.limit, before) // so that no stripe is pushed twice
	for _, d := range f.inOrder {
		if d.index >= before && slices.Contains(d.leaves, from) {
			f.paceLeaf(d, m)
		}
	}
}

// testimony is report by the stripes' numbers. It accuses nobody over the data stripes of a block with a list, which are not pushed.
// On one site a node is done long before such a push ends, and that withdraws the rest. So there it accuses only if it had to wait.
func (f *flight) testimony() *wire.Seen {
	seen := f.report()
	if f.list == nil {
		return seen
	}
	data, byIndex := f.layout.DataStripes(), seen.Stripes
	seen.Stripes = wire.NewStripes(data + f.common())
	withdrawn := f.unaided && f.oneSite()
	for number := range data + f.common() {
		if number < data || withdrawn || has(byIndex, f.indexOf(number)) {
			wire.Stripes(seen.Stripes).Add(number)
		}
	}
	return seen
}
