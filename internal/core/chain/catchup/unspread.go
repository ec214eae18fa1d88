package catchup

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/mesh/ask"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// Unspread finds the blocks that were lost before they had left their producer. Such a block is no gap.
//
// A replacement beside a missing parent does not show that, since a standby can replace a confirmed block. But a peer that has
// pruned nothing of a number still has each version that it ever saved. So the node asks its peers in time, and stores the result.
//
// Invariant: a block is unspread only if enough witnesses have listed its number without it, once they have had a round of their own,
// and no peer has listed it, pruned that number or heard of one that has.
type Unspread struct {
	ground

	polls []*parentPoll // the oldest first
	turn  int
}

// parentPoll is the question about one missing parent.
type parentPoll struct {
	parent store.Position
	began  env.Time

	// The rest is of the latest round.
	asked, due      env.Time
	lacking, needed int
}

// Poll looks at the next producers, and ends and begins the rounds that are due. It runs each tick of a node that has heard its peers.
func (u *Unspread) Poll() {
	now, st, all := u.node.Now(), u.node.Store, u.logs.Within(ident.Subtree{})
	for range min(len(all), scannedPerTick) {
		if u.turn = (u.turn + 1) % len(all); all[u.turn].Unlinked != (log.Print{}) {
			u.scan(all[u.turn])
		}
	}
	asked := false
	u.polls = slices.DeleteFunc(u.polls, func(p *parentPoll) bool {
		switch {
		case !u.inQuestion(p.parent):
			return true
		case p.needed > 0 && p.lacking >= p.needed && min(p.asked-p.began, now-p.asked) >= log.TickEvery:
			st.NoteMissingParent(p.parent, false)
			return true
		case now >= p.due && !asked: // one round a tick bounds the Lists that a producer can cause
			u.beginRound(p)
			asked = true
		}
		return false
	})
	st.ForgetMissingParents()
}

func (u *Unspread) scan(l *log.Log) {
	for _, seq := range u.node.Store.Unlinked(l.Key) {
		for _, child := range u.node.Store.Headers(l.Key, seq+1) {
			u.pollOf(position.ParentOf(child))
		}
	}
}

// inQuestion reports whether the node has only other versions of a block's number, a replacement among them, has pruned none, and has no result.
func (u *Unspread) inQuestion(p store.Position) bool {
	st, l := u.node.Store, u.logs.Of(p.Producer)
	spread, unspread := st.MissingParent(p)
	return !spread && !unspread && l != nil && p.Seq >= l.Base && st.Replacement(p.Producer, p.Seq) != nil && st.FindHeader(p.Producer, p.Seq, p.Hash) == nil
}

// pollOf returns a block's poll, which it begins if need be, or nil.
func (u *Unspread) pollOf(parent store.Position) *parentPoll {
	if i := slices.IndexFunc(u.polls, func(p *parentPoll) bool { return p.parent == parent }); i >= 0 {
		return u.polls[i]
	}
	if len(u.polls) >= store.MaxMissingParents || !u.inQuestion(parent) {
		return nil
	}
	u.polls = append(u.polls, &parentPoll{parent: parent, began: u.node.Now()})
	return u.polls[len(u.polls)-1]
}

// undecided reports whether a gap for a block is to wait for the witnesses.
func (u *Unspread) undecided(parent store.Position) bool {
	p := u.pollOf(parent)
	return p != nil && u.inQuestion(parent) && u.node.Now()-p.began < log.GoneAfter
}

// beginRound asks all witnesses, and the other contacts for a veto. The pause until the next round doubles.
func (u *Unspread) beginRound(p *parentPoll) {
	now := u.node.Now()
	witnesses, needed := u.node.Witnesses()
	p.asked, p.due, p.lacking, p.needed = now, now+min(max(log.TickEvery, now-p.began), pollPauses.Last), 0, needed
	others := slices.DeleteFunc(slices.Clone(u.node.Contacts()), func(to *peer.Peer) bool { return slices.Contains(witnesses, to) })
	for i, to := range slices.Concat(witnesses, others) {
		if u.node.Asker.HasRoom(to) {
			u.ask(p, to, i < len(witnesses))
		}
	}
}

func (u *Unspread) ask(p *parentPoll, to *peer.Peer, isWitness bool) {
	list := &wire.List{Producer: wire.ProducerOf(p.parent.Producer), Nonce: u.node.ListNonce(), Spans: []wire.Span{{First: p.parent.Seq, Last: p.parent.Seq}}}
	round, listed, refutes := p.asked, false, false
	ask.Ask(u.node.Asker, to, ask.Question[*wire.Headers]{
		Tries: 1,
		Send:  func() { u.node.Uplink.Send(to, wire.Control, list) },
		Answer: func(m *wire.Headers) ask.Outcome {
			if m.Producer != list.Producer || m.Nonce != list.Nonce {
				return ask.Unrelated
			}
			for i := range m.Entries {
				if e := &m.Entries[i]; !e.Bare {
					listed, refutes = true, refutes || e.Header.Hash == p.parent.Hash
				}
			}
			if !m.End {
				return ask.Interim
			}
			// A sentry has been away whenever this node has, so only the result of its own poll counts.
			vouches := isWitness && listed && (m.Unspread || !u.node.Table.BehindSentries())
			if (refutes || !m.Complete) && u.inQuestion(p.parent) {
				u.node.Store.NoteMissingParent(p.parent, true)
				u.node.PruneSoon() // which writes the note: after a crash that peer may be gone
			} else if vouches && round == p.asked {
				p.lacking++
			}
			return ask.Complete
		},
	})
}
