package catchup

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/chain/quorum"
	"github.com/larkcast/larkcast/internal/core/mesh/ask"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// VersionSearches asks the node's peers for the versions that the application reads by hash, and that the node does not
// know of. It only asks: the headers in the answers are admitted like any other, except that they pass the cap on versions.
//
// Invariants:
//   - The searches that hold up the node's own confirmations ask a peer while it has under urgentLists to answer.
//     All others together send at most ListRate Lists a second.
//   - A search ends only when each peer has answered, or has left versionTries Lists unanswered since it began.
type VersionSearches struct {
	ground

	timer *env.Timer

	all   []*versionSearch // oldest first
	lists env.Bucket
	open  peer.Slot[int] // unanswered questions
}

// newVersionSearches returns one with no search.
func newVersionSearches(g ground) *VersionSearches {
	vs := &VersionSearches{ground: g}
	vs.timer = vs.node.Env.NewTimer(vs.review)
	return vs
}

const (
	// maxVersionSearches bounds the searches that run or are remembered.
	maxVersionSearches = 256
	versionTries       = 4
	// urgentLists are refilled at each review, so a peer gets fewer than its ListRate.
	urgentLists = 4
)

type versionSearch struct {
	store.Position
	nonce            uint32
	began            env.Time
	urgent           bool // a block of this node cannot be confirmed before it ends
	unasked          []*peer.Peer
	open             int // how many questions are unanswered
	answered, silent int // peers
	// deferring has the sentries, among those still asked, whose applications put the version off.
	deferring []*peer.Peer
	lastRead  env.Time
	// told is when a read first heard that the search had ended, or Never. The result is kept until then,
	// so that a client gets it however seldom it asks.
	told env.Time
}

func (s *versionSearch) ended() bool { return len(s.unasked) == 0 && s.open == 0 }

func (s *versionSearch) isFor(h *block.Header) bool {
	return s.Seq == h.Seq && s.Hash == h.Hash && s.Producer == h.Producer
}

// Seek notes a read of an unknown version, and reports whether peers have yet to answer for it.
// A result stands for GoneAfter. A later read asks again, since a holder may have returned.
// A search that most peers have left unanswered counts as pending.
func (vs *VersionSearches) Seek(p store.Position) (pending bool) {
	return vs.seek(p, false) || vs.unheard(p)
}

func (vs *VersionSearches) seek(p store.Position, urgent bool) (pending bool) {
	now := vs.node.Now()
	vs.all = slices.DeleteFunc(vs.all, func(s *versionSearch) bool { return s.told <= now-log.GoneAfter })
	i := slices.IndexFunc(vs.all, func(s *versionSearch) bool { return s.Position == p })
	if i < 0 {
		if !vs.makeRoom() {
			return true
		}
		s := &versionSearch{Position: p, nonce: vs.node.Env.Rand.Uint32() | 1, began: now, told: env.Never}
		s.unasked = slices.Concat(vs.node.Table.Private(), vs.node.ContactsAndKept())
		i, vs.all = len(vs.all), append(vs.all, s)
		vs.timer.Within(0)
	}
	s := vs.all[i]
	s.lastRead, s.urgent = now, s.urgent || urgent
	if s.ended() {
		s.told = min(s.told, now)
	}
	return !s.ended()
}

// onlyDeferred reports whether a search waits for nothing but the applications of sentries.
func (vs *VersionSearches) onlyDeferred(p store.Position) bool {
	return slices.ContainsFunc(vs.all, func(s *versionSearch) bool { return s.Position == p && s.open+len(s.unasked) == len(s.deferring) })
}

// unheard reports whether most peers have left a search unanswered, so that its end shows no loss.
func (vs *VersionSearches) unheard(p store.Position) bool {
	return slices.ContainsFunc(vs.all, func(s *versionSearch) bool { return s.Position == p && quorum.OverHalf(s.silent, s.answered+s.silent) })
}

// makeRoom reports whether another search may begin. If need be it forgets the oldest that has ended.
func (vs *VersionSearches) makeRoom() bool {
	if i := slices.IndexFunc(vs.all, (*versionSearch).ended); i >= 0 && len(vs.all) == maxVersionSearches {
		vs.all = slices.Delete(vs.all, i, i+1)
	}
	return len(vs.all) < maxVersionSearches
}

// review drops the running searches whose clients have stopped asking, and sends the Lists that are due.
func (vs *VersionSearches) review() {
	vs.all = slices.DeleteFunc(vs.all, func(s *versionSearch) bool { return !s.ended() && vs.node.Now()-s.lastRead > log.StaleAfter })
	for _, s := range vs.all {
		s.unasked = slices.DeleteFunc(s.unasked, func(to *peer.Peer) bool { return vs.ask(s, to) })
		if !s.ended() {
			vs.timer.Within(log.ReviewEvery)
		}
	}
}

// ask sends a peer a search's question, and reports whether there was room to.
func (vs *VersionSearches) ask(s *versionSearch, to *peer.Peer) bool {
	open, asked := vs.open.Of(to), vs.node.Now()
	maySend := func() bool { return s.urgent || vs.lists.Take(vs.node.Now(), 1, log.ListRate, log.ListBurst) }
	if !vs.node.Asker.HasRoom(to) || s.urgent && *open >= urgentLists || !maySend() {
		return false
	}
	*open++
	list := &wire.List{Producer: wire.ProducerOf(s.Producer), Nonce: s.nonce, Spans: []wire.Span{{First: s.Seq, Last: s.Seq}}, Hash: s.Hash}
	s.open++
	var tried env.Time
	isAsked := func(p *peer.Peer) bool { return p == to }
	ask.Ask(vs.node.Asker, to, ask.Question[*wire.Headers]{
		Tries: versionTries, Delay: log.ListRetry, MayRepeat: maySend,
		Patience: log.AnswerWait/versionTries + 2*to.SchedDelay(),
		Send: func() {
			tried = vs.node.Now()
			vs.node.Uplink.Send(to, wire.Control, list)
		},
		Answer: func(m *wire.Headers) ask.Outcome {
			sentrySeeks := m.Unsure && !m.End && vs.node.Table.BehindSentries()
			if m.Nonce != s.nonce || !m.End && !sentrySeeks {
				return ask.Unrelated
			}
			if s.deferring = slices.DeleteFunc(s.deferring, isAsked); sentrySeeks && m.Deferred {
				s.deferring = append(s.deferring, to)
			}
			*open--
			if s.open--; sentrySeeks {
				s.unasked = append(s.unasked, to)
			} else {
				s.answered++
			}
			return ask.Complete
		},
		Unanswered: func() {
			*open--
			s.open--
			if s.noteSilent(to); to.Heard < tried {
				vs.passOver(to, asked)
			}
		},
	})
	return true
}

// passOver lets the tries that a peer has left unanswered since a time stand for the searches that had begun by then, and have yet to ask it.
func (vs *VersionSearches) passOver(to *peer.Peer, since env.Time) {
	for _, s := range vs.all {
		if i := slices.Index(s.unasked, to); i >= 0 && s.began <= since {
			s.unasked = slices.Delete(s.unasked, i, i+1)
			s.noteSilent(to)
		}
	}
}

func (s *versionSearch) noteSilent(to *peer.Peer) {
	s.silent++
	s.deferring = slices.DeleteFunc(s.deferring, func(p *peer.Peer) bool { return p == to })
}

// asked reports whether the application has lately asked for a version.
func (vs *VersionSearches) asked(h *block.Header) bool {
	return slices.ContainsFunc(vs.all, func(s *versionSearch) bool { return s.isFor(h) })
}

// cancel forgets the search for a version that a peer has and that the node has no room for yet, so that
// it cannot end in a no. The next read begins another.
func (vs *VersionSearches) cancel(h *block.Header) {
	vs.all = slices.DeleteFunc(vs.all, func(s *versionSearch) bool { return s.isFor(h) })
}
