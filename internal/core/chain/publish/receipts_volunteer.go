package publish

import (
	"iter"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A receipt needs the bodies of a block's unconfirmed predecessors, rejected or not. A producer whose receipts are late
// asks all its contacts in turn, so those that have passed such a block only volunteer to fetch it. The asker picks a few.

const (
	// SpareKeepers are picked beyond the receipts that are needed, so that one slow replica costs no time.
	SpareKeepers = 1
	// A keeper may only pretend to fetch. So their number doubles after each keepersDouble. Less leaves
	// large bodies on more disks behind slow links.
	keepersDouble = time.Minute
)

// keeper is a volunteer that this node has picked.
type keeper struct {
	peer    *peer.Peer
	last    uint64 // the highest number when it last volunteered: it is the one to fetch all up to there
	fetched uint64
	// It was picked at since, had last fetched more at advanced, and last volunteered at heard.
	since, advanced, heard env.Time
}

// passedBelow yields the passed blocks whose bodies a request needs, lowest first: its own, and its unconfirmed predecessors that are
// not replaced. The others got their replicas when they were confirmed. If they counted, each node would in time save them.
func (rc *Receipts) passedBelow(l *log.Log, h *block.Header, m *wire.Confirm) iter.Seq[*block.Header] {
	first := h.Seq
	if m.Pending != 0 {
		first = min(first, max(m.Pending, rc.neededFrom(l, h.Seq, m)))
	}
	needed := func(b *block.Header) bool {
		named := func(s wire.Stretch) bool {
			return s.First <= b.Seq && b.Seq <= s.Last && rc.logs.Descends(rc.node.Store.HeaderByRef(s.Block), b)
		}
		replaced := func(v wire.Version) bool { return v.Seq == b.Seq && v.Block == b.Ref() }
		unreplaced := b.Seq >= m.Linked || !rc.logs.Replaced(b) && !slices.ContainsFunc(m.Replaced, replaced)
		return unreplaced && rc.logs.Descends(h, b) || slices.ContainsFunc(m.Earlier, named)
	}
	return func(yield func(*block.Header) bool) {
		for b := range rc.node.Store.PassedFrom(l.Key, first) {
			if b.Seq > h.Seq || needed(b) && !yield(b) {
				return
			}
		}
	}
}

// lostBelow returns the highest number of the passed blocks that a request needs, if its producer lacks them all and no holder
// has been found, or else zero. The receipt then has to say so, as it would of a block that the node had never heard of.
func (rc *Receipts) lostBelow(l *log.Log, h *block.Header, m *wire.Confirm) (lost uint64) {
	for b := range rc.passedBelow(l, h, m) {
		named := b.Seq >= m.Linked || slices.ContainsFunc(m.Earlier, func(s wire.Stretch) bool { return s.First <= b.Seq && b.Seq <= s.Last })
		if named || !rc.wants.SoughtInVain(l, b.Seq, log.GoneAfter) {
			return 0
		}
		lost = b.Seq
	}
	return lost
}

// bodiesFrom returns the number from which the node has the bodies of a block's predecessors, down to a base at most.
// A receipt confirms the pending blocks down to there, so it must not reach over one that was passed and left out.
func (rc *Receipts) bodiesFrom(h *block.Header, base uint64) uint64 {
	st := rc.node.Store
	for seq := st.LastPassedBelow(h.Producer, h.Seq); seq >= max(base, 1); seq = st.LastPassedBelow(h.Producer, seq) {
		if slices.ContainsFunc(st.Headers(h.Producer, seq), func(b *block.Header) bool { return st.Passed(b) && rc.logs.Descends(h, b) }) {
			return seq + 1
		}
	}
	return base
}

// lacksBodies reports whether a request needs bodies of passed blocks. The node then offers to fetch them, and does once it is picked.
// A trusted node does not wait for that, if no block is confirmed without its kind.
func (rc *Receipts) lacksBodies(l *log.Log, h *block.Header, a *request) bool {
	now, passed := rc.node.Now(), rc.passedBelow(l, h, a.confirm)
	var first *block.Header
	for first = range passed {
		break
	}
	if first == nil {
		return false
	}
	if !slices.Contains(rc.volunteering, l) {
		rc.volunteering = append(rc.volunteering, l)
	}
	if rc.again.Within(log.TickEvery); now < a.volunteerAt {
		return true
	}
	a.volunteerAt = now + log.TickEvery/2
	if rc.node.Trust.SelfListed() && (rc.node.Network.TrustedConfirmations || a.signed != nil) {
		rc.wants.NeedForReceipt(l, passed, a.from)
	} else if rc.node.Store.RoomForBody(first, 0) {
		a.offered = true
		rc.node.Uplink.Send(a.from, wire.Control, &wire.Volunteer{Producer: l.Name, Block: a.confirm.Block, First: first.Seq, Fetched: rc.wants.FetchedOfPassed(l)})
	}
	return true
}

func (rc *Receipts) volunteerAgain() {
	all := rc.volunteering
	rc.volunteering = nil
	for _, l := range all {
		rc.AnswerRequests(l)
	}
}

// OnVolunteer takes the answer to this node's offer, or an offer from a peer to which it has relayed a Confirm.
func (rc *Receipts) OnVolunteer(from *peer.Peer, m *wire.Volunteer) {
	l, now := rc.logs.Named(m.Producer), rc.node.Now()
	if l == nil {
		return
	}
	for i := range rc.requests.Of(l).all {
		switch a := &rc.requests.Of(l).all[i]; {
		case a.confirm.Block != m.Block:
		case m.Picked && a.from == from && a.offered:
			a.offered, a.keptUntil = false, max(a.keptUntil, now+log.FreshFor)
			if h := rc.node.Store.HeaderByRef(m.Block); h != nil {
				rc.wants.NeedForReceipt(l, rc.passedBelow(l, h, a.confirm), from)
			}
			return
		case !m.Picked && a.open(now) && slices.Contains(a.awaited, from):
			enough := rc.node.Network.Confirmations + SpareKeepers
			if now-a.at >= log.FreshFor {
				enough = 0 // the block may be confirmed by now, so only the keepers go on
			}
			if rc.Pick(l, from, m, enough) { // repeats of the Confirm must not displace it
				a.awaited = slices.Insert(slices.DeleteFunc(a.awaited, func(p *peer.Peer) bool { return p == from }), 0, from)
				a.keptUntil = now + requestFor
			}
			return
		}
	}
}

// Pick takes up the offer of a peer that this node has asked for a receipt, unless enough others are fetching those blocks.
// A keeper counts for as long as its fetch advances.
func (rc *Receipts) Pick(l *log.Log, from *peer.Peer, m *wire.Volunteer, enough int) bool {
	open, now := rc.requests.Of(l), rc.node.Now()
	open.keepers = slices.DeleteFunc(open.keepers, func(k *keeper) bool {
		return k.peer.Gone || now-k.heard > requestFor || k.peer == from && k.last < m.First
	})
	own, others, began := &keeper{peer: from, since: now, advanced: now - log.ServiceWindow}, 0, now
	known := false
	for _, k := range open.keepers {
		if k.peer == from {
			own, known = k, true
		} else if k.last >= m.First && now-k.advanced < log.ServiceWindow {
			others, began = others+1, min(began, k.since)
		}
	}
	if known && m.Fetched > own.fetched {
		own.advanced = now
	}
	own.last, own.fetched, own.heard = l.Top, m.Fetched, now
	if now-own.advanced >= log.ServiceWindow && others>>((now-began)/keepersDouble) >= enough {
		return false
	}
	if !known {
		own.advanced, open.keepers = now, env.AppendLatest(open.keepers, MaxRequests, own)
	}
	rc.node.Answer(from, &wire.Volunteer{Producer: m.Producer, Block: m.Block, Picked: true})
	return true
}

// AwaitsKeepers reports whether a replica that this node has picked is getting on with its fetch.
func (rc *Receipts) AwaitsKeepers(l *log.Log) bool {
	return l != nil && slices.ContainsFunc(rc.requests.Of(l).keepers, func(k *keeper) bool { return rc.node.Now()-k.advanced < log.ServiceWindow })
}
