package catchup

import (
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// A stream may need one version of a number of which the node holds others, so that there is no hole. It is sought as a hole is (gaps.go),
// with its hash in each List. The search of a read by hash (versions.go) runs beside that. It lets the version in, and finds passed headers.

// versionGap is the search for such a version.
type versionGap struct {
	gapSearch
	log *log.Log
	// read says that the search of a read by hash has ended once.
	read bool
}

func (v *versionGap) position() store.Position {
	return store.Position{Producer: v.hole.Producer, Seq: v.hole.First, Hash: v.only}
}

// SeekVersions begins and ends the searches for the versions that followers wait for. It runs each tick.
func (gs *Gaps) SeekVersions() {
	before := gs.versions
	gs.versions = nil
	if !gs.maySearch() {
		return
	}
	for _, p := range gs.node.Store.Leases.WantedVersions() {
		isFor := func(v *versionGap) bool { return v.position() == p }
		l := gs.logs.Of(p.Producer)
		if l == nil {
			gs.node.Store.Leases.SetVersionGone(p) // the node takes no block of that key
			continue
		}
		if slices.ContainsFunc(gs.versions, isFor) {
			continue
		}
		hole := store.Hole{Producer: p.Producer, Range: store.Range{First: p.Seq, Last: p.Seq}}
		v := &versionGap{gapSearch: gapSearch{hole: hole, only: p.Hash, bodies: true}, log: l}
		if i := slices.IndexFunc(before, isFor); i >= 0 && before[i].log == l {
			v = before[i]
		}
		v.read = !gs.wants.versions.seek(p, false) || v.read
		gs.versions = append(gs.versions, v)
	}
	for _, v := range before {
		if v.wide && !slices.Contains(gs.versions, v) { // its parent may be sought next, and need not wait for the same silent nodes
			gs.latest, gs.latestAt = &v.gapSearch, gs.node.Now()
		}
	}
}

// ReviewVersions takes each of those searches a step on.
func (gs *Gaps) ReviewVersions() {
	gs.versions = slices.DeleteFunc(gs.versions, func(v *versionGap) bool {
		if !gs.maySearch() {
			return true // after a sleep, the answers are old
		}
		gs.node.ReviewWithin(log.ReviewEvery)
		gone := gs.findsGone(v.log, &v.gapSearch) && v.read && !gs.unspread.undecided(v.position())
		if gone {
			gs.node.Store.Leases.SetVersionGone(v.position())
		}
		return gone
	})
}

// isVersion reports whether a header has a hash. A zero hash stands for any.
func isVersion(h *block.Header, only ident.Hash) bool { return only == ident.Hash{} || h.Hash == only }

// hasVersion reports whether the node has saved a header of a number with a hash. A zero hash stands for any.
func (gs *Gaps) hasVersion(l *log.Log, seq uint64, only ident.Hash) bool {
	return slices.ContainsFunc(gs.node.Store.Headers(l.Key, seq), func(h *block.Header) bool { return isVersion(h, only) })
}

// owesFirst reports whether peers are believed to serve the block that a search begins at.
func (gs *Gaps) owesFirst(l *log.Log, s *gapSearch) bool {
	wants, _ := gs.wants.Between(l, s.hole.First, s.hole.First)
	return slices.ContainsFunc(wants, func(w *Want) bool { return w.Owed() && isVersion(w.Header, s.only) })
}

// shutsOut reports whether a search for a version has been shown another, or one beyond the end of a key that has left.
// Such an offer would prevent the gap for as long as the peer keeps the block. A sealed key's has its time to be proven.
func (gs *Gaps) shutsOut(l *log.Log, s *gapSearch, from *peer.Peer, h *block.Header) bool {
	if s.only == (ident.Hash{}) {
		return false
	}
	return h.Hash != s.only || !gs.endings.Unnamed(l, h) && (!gs.endings.Permits(l, h) || gs.endings.Ignores(l, from, h))
}

// searchedVersionFor has a sentry seek the version that a private peer asks for, as it would for a stream of its own.
// It reports whether the List can be answered.
func (gs *Gaps) searchedVersionFor(from *peer.Peer, m *wire.List) bool {
	l, seq := gs.logs.Named(m.Producer), m.Spans[0].First
	if l == nil || !gs.hasVersion(l, seq, ident.Hash{}) && !gs.node.Store.Leases.FetchedOnRequest(l.Key, seq) {
		return true // it takes no block of that key, or catches up on that number by itself
	}
	s := gs.passedSearchOf(from, m)
	if s == nil {
		return false
	}
	s.ended = len(gs.node.Store.Leases.WantVersions(s.asker, store.Position{Producer: l.Key, Seq: seq, Hash: m.Hash})) == 0
	return s.ended
}

// fetchOffered leases the block that a passed search has been offered.
func (gs *Gaps) fetchOffered(l *log.Log, s *passedSearch) {
	if only := s.theirs.Hash; only != (ident.Hash{}) {
		gs.node.Store.Leases.WantVersions(s.asker, store.Position{Producer: l.Key, Seq: s.held, Hash: only})
	} else {
		gs.node.Store.Leases.Want(s.asker, l.Key, s.held)
	}
}
