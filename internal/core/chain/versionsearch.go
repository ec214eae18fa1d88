package chain

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// maxVersionSearches bounds the searches that run or are remembered.
const maxVersionSearches = 256

// versionSearches asks the node's peers for the versions that the application reads by hash, and that the node does not
// know of. It only asks: the headers in the answers are admitted like any other, except that they pass the cap on versions.
//
// Invariants: all searches together send at most listRate Lists a second. A search ends only when each peer has answered,
// or has left digestTries Lists unanswered.
type versionSearches struct {
	env    *env.Env
	table  peer.Table
	uplink uplink.Sender
	timer  *env.Timer

	all   []*versionSearch // oldest first
	lists env.Bucket
}

type versionSearch struct {
	store.Position
	nonce    uint32
	open     []*versionQuestion // the search has ended once there are none
	lastRead env.Time
	// told is when a read first heard that the search had ended, or Never. The result is kept until then,
	// so that a client gets it however seldom it asks.
	told env.Time
}

// versionQuestion is a peer that has yet to answer.
type versionQuestion struct {
	peer  *peer.Peer
	tries int
	due   env.Time
}

func newVersionSearches(e *env.Env, table peer.Table, up uplink.Sender) *versionSearches {
	v := &versionSearches{env: e, table: table, uplink: up}
	v.timer = e.NewTimer(v.review)
	return v
}

func (s *versionSearch) ended() bool { return len(s.open) == 0 }

func (s *versionSearch) isFor(h *block.Header) bool {
	return s.Seq == h.Seq && s.Hash == h.Hash && s.Producer == h.Producer
}

// seek notes a read of an unknown version, and reports whether peers have yet to answer for it.
// A result stands for goneAfter. A later read asks again, since a holder may have returned.
func (v *versionSearches) seek(p store.Position) (pending bool) {
	now := v.env.Now()
	v.all = slices.DeleteFunc(v.all, func(s *versionSearch) bool { return s.told <= now-goneAfter })
	i := slices.IndexFunc(v.all, func(s *versionSearch) bool { return s.Position == p })
	if i < 0 {
		if !v.makeRoom() {
			return true
		}
		s := &versionSearch{Position: p, nonce: v.env.Rand.Uint32() | 1, told: env.Never}
		for _, to := range slices.Concat(v.table.Private(), v.table.Within(ident.Subtree{})) {
			s.open = append(s.open, &versionQuestion{peer: to})
		}
		i, v.all = len(v.all), append(v.all, s)
		v.timer.Within(0)
	}
	s := v.all[i]
	s.lastRead = now
	if s.ended() {
		s.told = min(s.told, now)
	}
	return !s.ended()
}

// makeRoom reports whether another search may begin. If need be it forgets the oldest that has ended.
func (v *versionSearches) makeRoom() bool {
	if i := slices.IndexFunc(v.all, (*versionSearch).ended); i >= 0 && len(v.all) == maxVersionSearches {
		v.all = slices.Delete(v.all, i, i+1)
	}
	return len(v.all) < maxVersionSearches
}

// review drops the running searches whose clients have stopped asking, and sends the Lists that are due.
func (v *versionSearches) review() {
	v.all = slices.DeleteFunc(v.all, func(s *versionSearch) bool { return !s.ended() && v.env.Now()-s.lastRead > staleAfter })
	for _, s := range v.all {
		v.ask(s)
		if !s.ended() {
			v.timer.Within(reviewEvery)
		}
	}
}

func (v *versionSearches) ask(s *versionSearch) {
	now := v.env.Now()
	s.open = slices.DeleteFunc(s.open, func(q *versionQuestion) bool { return q.peer.Gone || q.tries == digestTries && now >= q.due })
	for _, q := range s.open {
		if now < q.due {
			continue
		}
		if !v.lists.Take(now, 1, listRate, listBurst) {
			return
		}
		q.tries, q.due = q.tries+1, now+listRetry+q.peer.Timeout()
		v.uplink.Send(q.peer, wire.Control, &wire.List{
			Producer: wire.ProducerOf(s.Producer), Nonce: s.nonce, Spans: []wire.Span{{First: s.Seq, Last: s.Seq}}, Hash: s.Hash,
		})
	}
}

// noteAnswer takes one datagram of a peer's answer to a List.
func (v *versionSearches) noteAnswer(from *peer.Peer, m *wire.Headers) {
	for _, s := range v.all {
		if s.nonce != m.Nonce {
			continue
		}
		switch i := slices.IndexFunc(s.open, func(q *versionQuestion) bool { return q.peer == from }); {
		case i < 0:
		case m.End:
			s.open = slices.Delete(s.open, i, i+1)
		case m.Unsure && v.table.BehindSentries():
			s.open[i].tries = 0 // the sentry is searching on this node's behalf
		}
	}
}

// asked reports whether the application has lately asked for a version.
func (v *versionSearches) asked(h *block.Header) bool {
	return slices.ContainsFunc(v.all, func(s *versionSearch) bool { return s.isFor(h) })
}

// cancel forgets the search for a version that a peer has and that the node has no room for yet, so that
// it cannot end in a no. The next read begins another.
func (v *versionSearches) cancel(h *block.Header) {
	v.all = slices.DeleteFunc(v.all, func(s *versionSearch) bool { return s.isFor(h) })
}
