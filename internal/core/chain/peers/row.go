package peers

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// RowState is how an exchange with a peer stands.
type RowState uint8

const (
	// Unasked: an initial sync knows of the peer, and has yet to ask it.
	Unasked RowState = iota
	// Asking: Digests are unanswered, and are being repeated.
	Asking
	// Answered: none is left. For every producer, the row has a claim or the peer had no more than this node at AsOf.
	Answered
	// Silent: the peer has been given up on for now. A late answer still counts.
	Silent
	// Dropped: the row has left the table, and its claims are void.
	Dropped
)

// Row is what one peer has said of its heads. Other packages only read its fields.
type Row struct {
	Peer  *peer.Peer
	State RowState
	// Chosen says that this node picked the peer. Others can offer blocks, but have no say in any decision.
	Chosen     bool
	queries    []*query // unanswered; the first DigestWindow have been sent
	Began      env.Time // the latest exchange
	Asked      env.Time // when it was begun or taken up again
	Heard      env.Time // the latest answer
	AsOf       env.Time // when the latest exchange that was answered to its end began, or -Never after silence
	GaveUp     env.Time // when the peer was last found silent, or -Never
	Ready      bool     // the peer said so throughout that exchange
	unready    bool     // it has said otherwise in the latest
	Blind      bool     // it is a sentry that does not list all of this node's keys
	inTouch    bool     // its latest answer says that it is ready, key queries aside
	hint       bool     // it lacks something that this node has
	ClaimCount int
	lists      env.Bucket

	// Complete says that some exchange has been answered to its end. Silence does not undo that.
	Complete bool
	// PeersLost says that, by its latest answer, the peer's memory of its own peers is damaged.
	PeersLost bool
	// InMinority says that, by that answer, it may be on the small side of a partition.
	InMinority bool
	census     wire.Census
	// Unsure says that, by that answer, it has not heard most of its contacts since a start's final check.
	Unsure bool
	// SharesLag says that, by its latest exchange which was answered to the end, the peer has all that this node has and yet
	// trails its own peers. So this node lacks what most of those have long held. trails is the peer's word throughout the latest.
	SharesLag, trails bool
	// MadeSure says that its latest exchange which was answered to the end asked it to make sure of that. doubt is that of the latest.
	MadeSure, doubt bool
	Remembered      bool // the peer was in the node's memory when the row was made
}

// HasSay reports whether a row's answers count in decisions.
func (r *Row) HasSay() bool { return r.Chosen && r.AsOf >= 0 && r.State < Silent }

// Vouches reports whether they are a ready peer's.
func (r *Row) Vouches() bool { return r.HasSay() && r.Ready }

// Querying reports whether the peer is a ready sentry that is still at work on this node's key query.
func (r *Row) Querying() bool { return r.HasSay() && r.inTouch && !r.Ready }

// digestPatience is the longest that one Digest to a prompt peer is waited for.
const digestPatience = 600 * time.Millisecond

// MayList takes one List from what the peer may be sent, and reports whether there was room.
func (r *Row) MayList(now env.Time) bool {
	return r.lists.Take(now, 1, log.ListRate, log.ListBurst)
}

// Patience returns the longest that one Digest to the peer is waited for.
func (r *Row) Patience() time.Duration { return digestPatience + 2*r.Peer.SchedDelay() }

// Fresh reports whether the peer has answered within FreshFor.
func (r *Row) Fresh(now env.Time) bool { return now-r.Heard <= log.FreshFor }

// Answers reports whether a row stands for what its peer holds now: it is fresh, and no Digest is overdue.
func (r *Row) Answers(now env.Time) bool {
	return r.HasSay() && r.Fresh(now) && (r.Heard >= r.Asked || now-r.Asked <= r.Patience())
}

// MayAnswer reports whether a row has a say, and is fresh or has yet to miss all tries of a Digest. A peer that was still
// fresh after those gets as many again, so it is found silent up to two seconds later than this.
func (r *Row) MayAnswer(now env.Time) bool {
	return r.HasSay() && (r.Fresh(now) || r.Heard >= r.Asked || now-r.Asked <= digestTries*r.Patience())
}

// Untried reports whether a chosen peer has neither answered nor been found silent.
func (r *Row) Untried() bool { return r.Chosen && max(r.AsOf, r.GaveUp) < 0 }

// Crowded reports whether the table has so many claims that it should take no more.
func (tb *Table) Crowded() bool { return tb.claims >= tb.crowdedAt }

// Count returns how many rows match.
func (tb *Table) Count(match func(*Row) bool) int { return log.Count(tb.rows, match) }

// Drop forgets what some peers have said.
func (tb *Table) Drop(match func(*Row) bool) {
	tb.rows = slices.DeleteFunc(tb.rows, func(r *Row) bool {
		if !match(r) {
			return false
		}
		r.State = Dropped
		r.stopAsking()
		if held := tb.byPeer.Find(r.Peer); held != nil {
			*held = nil
		}
		return true
	})
}

// Enter returns a peer's row, which it makes if need be.
func (tb *Table) Enter(p *peer.Peer) *Row {
	r := tb.Find(p)
	if r == nil {
		r = &Row{Peer: p, Heard: -log.FreshFor - 1, AsOf: -env.Never, GaveUp: -env.Never, Remembered: tb.memory.Remembers(p)}
		r.Chosen = r.Remembered && tb.node.Sync.Starting()
		tb.rows, *tb.byPeer.Of(p) = append(tb.rows, r), r
	}
	return r
}

// StandsForNetwork reports whether hearing a peer shows that the node is in touch. It must have answered a poll lately,
// since other datagrams do not say what the node has missed. A sentry that is not ready
// may be cut off itself. An initial sync needs a ready one anyway.
func (tb *Table) StandsForNetwork(p *peer.Peer) bool {
	if tb.node.Sync.Starting() {
		return true
	}
	r := tb.Find(p)
	return r != nil && r.Fresh(tb.node.Now()) && (r.inTouch || !tb.node.Table.BehindSentries())
}

// Rows returns all rows, oldest first.
func (tb *Table) Rows() []*Row { return tb.rows }

// Find returns the row of a peer whose session lasts, or nil.
func (tb *Table) Find(p *peer.Peer) *Row { return tb.byPeer.Get(p) }

// Choose gives a peer a say, and returns its row.
func (tb *Table) Choose(p *peer.Peer) *Row {
	r := tb.Enter(p)
	r.Chosen = true
	return r
}

// Chosen reports whether this node has picked a peer.
func (tb *Table) Chosen(p *peer.Peer) bool {
	r := tb.Find(p)
	return r != nil && r.Chosen
}

// GiveUp takes the peer to be silent.
func (r *Row) GiveUp(now env.Time) {
	r.State, r.AsOf, r.GaveUp = Silent, -env.Never, now
	r.stopAsking()
}

func (r *Row) stopAsking() {
	for _, q := range r.queries {
		q.pending.Cancel()
	}
}

// FoundSilent reports whether that has happened in an exchange which is still unfinished.
func (r *Row) FoundSilent() bool { return len(r.queries) > 0 && r.GaveUp > r.Began }
