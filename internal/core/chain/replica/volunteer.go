package replica

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/intake"
	"github.com/larkcast/larkcast/internal/core/chain/local"
	"github.com/larkcast/larkcast/internal/core/chain/logs"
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

// passedBelow returns the lowest passed blocks whose bodies a request needs: its own, and its unconfirmed predecessors that are
// not replaced. The others had their replicas when they were confirmed. If they counted, each node would in time save them.
func (rc *Receipts) passedBelow(l *logs.Log, h *block.Header, m *wire.Confirm) []*block.Header {
	first := h.Seq
	if m.Pending != 0 {
		first = min(first, max(m.Pending, rc.neededFrom(l, h.Seq, m)))
	}
	return slices.DeleteFunc(rc.node.Store.PassedBetween(l.Key, first, h.Seq, intake.MaxNeeds/2), func(b *block.Header) bool {
		named := func(s wire.Stretch) bool {
			return s.First <= b.Seq && b.Seq <= s.Last && rc.logs.Descends(rc.node.Store.HeaderByRef(s.Block), b)
		}
		replaced := rc.logs.Replaced(b) || slices.Contains(m.Replaced, wire.Version{Block: b.Ref(), Seq: b.Seq})
		return !(rc.logs.Descends(h, b) && (b.Seq >= m.Linked || !replaced) || slices.ContainsFunc(m.Earlier, named))
	})
}

// volunteer offers to fetch the bodies that a request needs, and fetches them once this node is picked.
// An asker of an earlier release picks nobody, and is owed them. A trusted node needs no pick if no block is confirmed without its kind.
func (rc *Receipts) volunteer(l *logs.Log, a *request, passed []*block.Header) {
	indispensable := rc.node.Trust.SelfListed() && (rc.node.Network.TrustedConfirmations || a.signed != nil)
	now, picks := rc.node.Now(), a.from.Abilities.Reads(wire.TypeVolunteer) && !indispensable
	if !slices.Contains(rc.volunteering, l) {
		rc.volunteering = append(rc.volunteering, l)
	}
	rc.again.Within(local.TickEvery)
	if !picks || now < a.pickedUntil {
		rc.wants.NeedForReceipt(l, passed, a.from)
	}
	if picks && (a.volunteered == 0 || now-a.volunteered >= local.TickEvery/2) {
		a.volunteered = now
		rc.node.Uplink.Send(a.from, wire.Control, &wire.Volunteer{
			Producer: l.Name, Block: a.confirm.Block, First: passed[0].Seq, Fetched: rc.wants.FetchedOfPassed(l),
		})
	}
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
		case m.Picked && a.from == from && a.volunteered != 0:
			a.pickedUntil, a.keptUntil = now+local.FreshFor, max(a.keptUntil, now+local.FreshFor)
			a.answered = a.answered || rc.vouch(a)
			return
		case !m.Picked && a.open(now) && slices.Contains(a.awaited, from):
			enough := rc.node.Network.Confirmations + SpareKeepers
			if now-a.at >= local.FreshFor {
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
func (rc *Receipts) Pick(l *logs.Log, from *peer.Peer, m *wire.Volunteer, enough int) bool {
	open, now := rc.requests.Of(l), rc.node.Now()
	open.keepers = slices.DeleteFunc(open.keepers, func(k *keeper) bool {
		return k.peer.Gone || now-k.heard > requestFor || k.peer == from && k.last < m.First
	})
	own, others, began := &keeper{peer: from, since: now, advanced: now - local.ServiceWindow}, 0, now
	known := false
	for _, k := range open.keepers {
		if k.peer == from {
			own, known = k, true
		} else if k.last >= m.First && now-k.advanced < local.ServiceWindow {
			others, began = others+1, min(began, k.since)
		}
	}
	if known && m.Fetched > own.fetched {
		own.advanced = now
	}
	own.last, own.fetched, own.heard = l.Top, m.Fetched, now
	if now-own.advanced >= local.ServiceWindow && others>>((now-began)/keepersDouble) >= enough {
		return false
	}
	rc.node.Env.Log.Info("DBG pick", "peer", from.Addr, "first", m.First, "others", others, "enough", enough, "known", known, "n", len(open.keepers))
	if !known {
		own.advanced, open.keepers = now, env.AppendLatest(open.keepers, MaxRequests, own)
	}
	rc.node.Answer(from, &wire.Volunteer{Producer: m.Producer, Block: m.Block, Picked: true})
	return true
}
