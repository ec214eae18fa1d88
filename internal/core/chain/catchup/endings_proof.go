package catchup

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/mesh/ask"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// A sealed key's block is taken if a hash names it: a named end, the node's latest header if there is none, a read by hash,
// a named successor, or a held one that no seal rules out. Where only time has sealed the key, so does an end that most trusted nodes hold.
// A name with a lineage also proves that block's parent, so one missing header does not end the way down.
// Bodies are fetched from the bottom up. So the node first walks down the
// headers, with each peer that offers a block as a guide.

const (
	// maxGuides bounds the peers on one walk. Those that the node did not choose get half of the places.
	maxGuides = 4 * log.Panel
	// A walk remembers maxLinks numbers. Beyond that it keeps only every markEvery-th of the higher ones, and later walks down from those again.
	maxLinks, markEvery = 1 << 14, 1 << 10
	// branchesPerList is how many branches one List goes down.
	branchesPerList = 4
)

// link names a block. A zero lineage matches any.
type link struct {
	seq     uint64
	hash    ident.Hash
	lineage block.LongLineage
}

func linkOf(end network.Retired) link {
	return link{end.Seq, end.Hash, block.LongLineage{Short: block.Ref(end.Lineage)}}
}

func parentOf(h *block.Header) link { return link{h.Seq - 1, h.Prev, h.ParentLineage()} }

func (k link) names(h *block.Header) bool {
	return h.Seq == k.seq && (&block.Header{Prev: k.hash, Parent: k.lineage.Short, ParentTail: k.lineage.Tail}).Follows(h)
}

// leadsTo reports whether a header is the named block's, or its parent's.
func (k link) leadsTo(h *block.Header) bool {
	return k.names(h) || h.Seq+1 == k.seq && h.IsParentOf(k.hash, k.lineage)
}

// proof is the walk down one history.
type proof struct {
	roots    []link
	links    map[uint64][]link // the ancestors of the roots, as far as they are known
	frontier []link            // those of both whose headers are yet to come
	reached  []link            // the latest to leave the frontier because their blocks were held
	read     []link            // by the application
	guides   []*guide
	advanced env.Time // when the walk last got further, or began
	changed  env.Time // when it last came to name other blocks
}

// guide is a peer that has listed a block which nothing names yet.
type guide struct {
	peer *peer.Peer
	page []*block.Header // its latest such headers
	list *ask.Pending
	// since and offered are its first such offer and its latest, and asked when it last got a List.
	since, offered, asked env.Time
	askedFrom             uint64 // the number above its offer from which it was last asked down
	fruitful              bool   // it has taken the walk further since then
}

// Name lets in a block that the application reads by its hash.
func (es *Endings) Name(l *log.Log, seq uint64, hash ident.Hash) {
	if k := (link{seq: seq, hash: hash}); l.Closed() && !slices.Contains(es.closures.Of(l).proof.read, k) {
		p := &es.closures.Of(l).proof
		p.read, p.changed = env.AppendLatest(p.read, log.MaxTracked, k), es.node.Now()
	}
}

// proofOf returns a history's walk, which begins again if the lists have withdrawn one of its roots.
func (es *Endings) proofOf(l *log.Log) *proof {
	var roots []link
	for _, r := range slices.Concat(l.Retired, es.agreedEnds(l)) {
		roots = append(roots, linkOf(r))
	}
	// Under a list's seal, a header whose block the node never had may be a thief's.
	if h := es.logs.Latest(l); h != nil && l.Retired == nil && (!l.Sealed || es.hasPruned(l, h.Seq) || es.node.Store.Judged(h)) {
		roots = append(roots, link{h.Seq, h.Hash, h.LongLineage()}, parentOf(h))
	}
	p := &es.closures.Of(l).proof
	if !slices.Equal(roots, p.roots) {
		p.roots, p.changed = roots, es.node.Now()
		p.restart()
	}
	return p
}

// hasPruned reports whether a number lies below the base because it has expired here, and not by a checkpoint or peers' word.
func (es *Endings) hasPruned(l *log.Log, seq uint64) bool {
	s := es.node.Store
	return seq < s.Base(l.Key) && !s.Leases.Spared(l.Key, seq)
}

// restart forgets all that the walk has found below its roots.
func (p *proof) restart() { p.links, p.frontier, p.reached = nil, slices.Clone(p.roots), nil }

// linksTo yields the links that make a header a root, or an ancestor of a root or of a held block.
func (es *Endings) linksTo(l *log.Log, p *proof, h *block.Header) iter.Seq[link] {
	return func(yield func(link) bool) {
		for _, k := range slices.Concat(p.roots, p.links[h.Seq], p.links[h.Seq+1]) {
			if k.leadsTo(h) && !yield(k) {
				return
			}
		}
		for _, later := range es.node.Store.Between(l.Key, h.Seq+1, min(h.Seq, log.MaxSeq)+2) {
			if k := parentOf(later); k.leadsTo(h) && es.withinSeal(l, p, later) && !yield(k) {
				return
			}
		}
	}
}

// withinSeal reports whether a held header may name its parent. Once a seal names ends, only their ancestors do:
// the node may have saved a thief's blocks before.
func (es *Endings) withinSeal(l *log.Log, p *proof, held *block.Header) bool {
	if !l.Sealed || l.Retired == nil {
		return true
	}
	return slices.ContainsFunc(slices.Concat(p.roots, p.frontier, p.reached), func(k link) bool {
		return k.seq >= held.Seq && slices.ContainsFunc(es.node.Store.Between(l.Key, k.seq-1, k.seq), func(top *block.Header) bool {
			return k.leadsTo(top) && es.node.Store.DescendsFrom(top, held)
		})
	})
}

// linked reports whether there is any such link.
func (es *Endings) linked(l *log.Log, p *proof, h *block.Header) bool {
	for range es.linksTo(l, p, h) {
		return true
	}
	return false
}

// named reports whether a hash names a header.
func (es *Endings) named(l *log.Log, h *block.Header) bool {
	p := es.proofOf(l)
	return es.linked(l, p, h) || slices.ContainsFunc(p.read, func(k link) bool { return k.names(h) })
}

// standing is whether a sealed key's header is taken.
type standing int

const (
	notTaken       standing = iota
	needsWitnesses          // see endings_labels.go
	taken
)

// proven reports whether a sealed key's header is taken.
func (es *Endings) proven(l *log.Log, h *block.Header) bool { return es.standingOf(l, h) == taken }

func (es *Endings) standingOf(l *log.Log, h *block.Header) standing {
	s := es.node.Store
	switch {
	case s.Judged(h):
		return taken // it is held, or was until it was found damaged
	case es.node.Table.BehindSentries() && h.Seq < es.sentriesHoldFrom(l):
		return taken // a sentry fetches those one by one for a stream, and has none of the headers above
	case s.FindHeader(l.Key, h.Seq, h.Hash) == nil:
		if es.named(l, h) {
			return taken
		}
		return notTaken
	}
	// No hash covers a label. So a body comes again only as part of another history, or if the node has rejected it under each label so far.
	held, result := s.Headers(l.Key, h.Seq), notTaken
	accepted := slices.DeleteFunc(slices.Clone(held), s.Rejected)
	// Witnesses no longer have what lies below the base.
	backed := h.Seq < l.Base || slices.Contains(es.closures.Of(l).labels.backed, h.Ref())
	for k := range es.linksTo(l, es.proofOf(l), h) {
		switch {
		case slices.ContainsFunc(accepted, k.leadsTo):
		case backed || !slices.ContainsFunc(held, k.leadsTo):
			return taken
		default:
			result = needsWitnesses
		}
	}
	return result
}

// Prove takes one datagram of the headers that a peer has listed, and reports whether the walk has got further.
func (es *Endings) Prove(l *log.Log, from *peer.Peer, m *wire.Headers) (further bool) {
	if !es.Sealed(l) {
		return false
	}
	p, now := es.proofOf(l), es.node.Now()
	var page []*block.Header
	for i := range m.Entries {
		if h := &m.Entries[i].Header; h.Producer == l.Key && !es.node.Store.Has(h) {
			page = append(page, new(*h))
		}
	}
	g := p.guideOf(from)
	if g != nil {
		page = append(page, g.page...)
	}
	page, further = es.descend(l, p, from, page[:min(len(page), 2*log.MaxEntries)])
	var offered *block.Header
	for i := range m.Entries {
		if e := &m.Entries[i]; !e.Bare && e.Header.Producer == l.Key && !es.Permits(l, &e.Header) {
			offered = &e.Header
		}
	}
	if g == nil && (further || offered != nil) {
		g = es.addGuide(l, p, from)
	}
	if further {
		p.advanced, p.changed = now, now
	}
	if g == nil {
		return further
	}
	if g.page, g.fruitful = page, g.fruitful || further; further || offered != nil {
		g.offered = now
	}
	switch {
	case g.list.Open():
	case offered != nil && offered.Seq <= es.LastTaken(l) && now-g.asked >= log.ListRetry:
		if from := es.knownAbove(l, p, offered.Seq); !p.askedInVain(g, from, now) {
			g.askedFrom = from
			es.askDown(l, g, from)
		}
	case further:
		es.askDown(l, g, 0)
	}
	return further
}

// askedInVain reports whether a guide has had its time, and was lately asked the same. Each search for a reader can bring its offer again.
func (p *proof) askedInVain(g *guide, from uint64, now env.Time) bool {
	return g.askedFrom == from && p.changed < g.asked && now-max(p.advanced, g.since) >= log.GoneAfter && now-g.asked < log.GoneAfter
}

// descend names the parent of each header that is named itself, and returns the other headers.
func (es *Endings) descend(l *log.Log, p *proof, from *peer.Peer, page []*block.Header) (unnamed []*block.Header, further bool) {
	highestFirst := slices.SortedStableFunc(slices.Values(page), func(a, b *block.Header) int { return cmp.Compare(b.Seq, a.Seq) })
	for _, h := range highestFirst {
		if h.Seq > es.LastTaken(l) || !es.linked(l, p, h) {
			continue
		}
		page = slices.DeleteFunc(page, func(other *block.Header) bool { return other == h })
		parent := parentOf(h)
		known := slices.Contains(p.links[parent.seq], parent) || len(p.links[parent.seq]) >= log.MaxEntries
		if !known && !es.node.GenuineFrom(from, h) {
			return nil, further
		}
		if p.frontier = slices.DeleteFunc(p.frontier, func(k link) bool { return k.names(h) }); !known && parent.seq > 0 {
			p.add(parent)
			further = further || !slices.ContainsFunc(es.node.Store.Headers(l.Key, parent.seq), parent.names)
		}
	}
	return page, further
}

func (p *proof) add(k link) {
	if p.links == nil {
		p.links = map[uint64][]link{}
	}
	p.links[k.seq], p.frontier = append(p.links[k.seq], k), env.AppendLatest(p.frontier, 2*len(p.roots)+log.MaxEntries, k)
	if len(p.links)%maxLinks == 0 {
		maps.DeleteFunc(p.links, func(seq uint64, _ []link) bool { return seq%markEvery != 0 && (seq < k.seq || seq > k.seq+maxLinks/2) })
	}
}

// knownAbove returns the lowest number above seq that is held or named, or zero.
func (es *Endings) knownAbove(l *log.Log, p *proof, seq uint64) uint64 {
	held, found := es.node.Store.RangeFrom(l.Key, seq+1)
	for next := seq + 1; next <= min(seq+markEvery, es.LastTaken(l)); next++ {
		if len(p.links[next]) > 0 {
			return next
		} else if found && next >= held.First {
			break
		}
	}
	if found {
		return max(seq, held.First-1)
	}
	return 0
}

// askDown asks a guide for the headers below some of the frontier, and from one more number down unless that is zero.
// The highest come first, since an answer may be cut short.
func (es *Endings) askDown(l *log.Log, g *guide, also uint64) {
	p, lowest := es.proofOf(l), es.logs.LowestNeeded(l)
	p.frontier = slices.DeleteFunc(p.frontier, func(k link) bool {
		held := slices.ContainsFunc(es.node.Store.Headers(l.Key, k.seq), k.names)
		if held {
			p.reached = env.AppendLatest(p.reached, log.MaxEntries, k)
		}
		return held
	})
	tops := []uint64{also}
	for _, k := range p.frontier {
		tops = append(tops, k.seq)
	}
	slices.Sort(tops)
	tops = slices.DeleteFunc(slices.Compact(tops), func(seq uint64) bool { return seq < lowest })
	if len(tops) == 0 || !es.node.Asker.HasRoom(g.peer) {
		return
	}
	es.node.Env.Rand.Shuffle(len(tops), func(i, j int) { tops[i], tops[j] = tops[j], tops[i] })
	tops = tops[:min(len(tops), branchesPerList)]
	var spans []wire.Span
	const step = log.MaxEntries / log.MaxSpans
	for i := range log.MaxSpans {
		if top := &tops[i%len(tops)]; *top >= lowest {
			spans = append(spans, wire.Span{First: max(lowest+step-1, *top) - step + 1, Last: *top})
			*top = spans[len(spans)-1].First - 1
		}
	}
	nonce := es.node.ListNonce()
	g.asked, g.fruitful = es.node.Now(), false
	g.list = ask.Ask(es.node.Asker, g.peer, ask.Question[*wire.Headers]{
		Tries: 2 * log.Several, Delay: log.ListRetry,
		Send: func() { es.heads.RequestHeaders(l, g.peer, nonce, spans, false) },
		Answer: func(m *wire.Headers) ask.Outcome {
			if m.Producer != l.Name || m.Nonce != nonce || !m.End {
				return ask.Unrelated
			}
			if g.list.Cancel(); g.fruitful {
				es.askDown(l, g, 0)
			}
			return ask.Complete
		},
	})
}

func (p *proof) guideOf(from *peer.Peer) *guide {
	if i := slices.IndexFunc(p.guides, func(g *guide) bool { return g.peer == from }); i >= 0 {
		return p.guides[i]
	}
	return nil
}

// addGuide returns nil if there is no room.
func (es *Endings) addGuide(l *log.Log, p *proof, from *peer.Peer) *guide {
	row := es.heads.Find(from)
	if chosen := row != nil && row.Chosen; len(p.guides) >= maxGuides/2*(1+log.One(chosen)) {
		i := slices.IndexFunc(p.guides, es.idle)
		if i < 0 {
			return nil
		}
		p.guides = slices.Delete(p.guides, i, i+1)
	}
	if len(p.guides) == 0 {
		es.proving, p.advanced = append(es.proving, l), es.node.Now()
	}
	g := &guide{peer: from, since: es.node.Now(), asked: es.node.Now() - log.ListRetry}
	p.guides = append(p.guides, g)
	return g
}

// idle reports whether a guide has stopped offering.
func (es *Endings) idle(g *guide) bool {
	return !g.list.Open() && es.node.Now()-g.offered > log.GoneAfter
}

// reviewProofs drops the idle guides, and the links of a history that is whole. A search asks its peers more than once,
// and must not give each its time anew, so its guides stay until their places are needed.
func (es *Endings) reviewProofs() {
	es.proving = slices.DeleteFunc(es.proving, func(l *log.Log) bool {
		p := &es.closures.Of(l).proof
		if l.Below == 0 {
			p.guides = slices.DeleteFunc(p.guides, es.idle)
		}
		if len(p.guides) == 0 && l.Below == 0 && l.Through >= es.LastTaken(l) {
			p.restart()
		}
		return len(p.guides) == 0
	})
}

// RulesOut reports whether the lists leave a block out of its key's history, as far as the node knows that. A zero hash stands for any.
func (es *Endings) RulesOut(l *log.Log, seq uint64, hash ident.Hash) bool {
	if !l.Sealed || hash == (ident.Hash{}) || seq > es.LastTaken(l) {
		return (l.Sealed || l.Retired != nil) && seq > es.LastTaken(l)
	}
	p := es.proofOf(l)
	named := slices.DeleteFunc(slices.Concat(p.roots, p.links[seq]), func(k link) bool { return k.seq != seq })
	return len(named) > 0 && !slices.ContainsFunc(named, func(k link) bool { return k.hash == hash })
}

// Unnamed reports whether a block is not taken because its key is sealed.
func (es *Endings) Unnamed(l *log.Log, h *block.Header) bool {
	return es.Sealed(l) && !l.Unlisted && !es.Permits(l, h)
}

// UnnamedThrough returns the number through which no hash names a block above first. It reports whether the walk has had its time.
func (es *Endings) UnnamedThrough(l *log.Log, first uint64) (last uint64, settled bool) {
	p := es.proofOf(l)
	last = log.MaxSeq
	for _, k := range p.roots {
		if k.seq > first {
			last = min(last, k.seq-1)
		}
	}
	for seq := range p.links {
		if seq > first {
			last = min(last, seq-1)
		}
	}
	return last, es.node.Now()-p.advanced >= log.GoneAfter
}

// Unprovable reports whether a block is Unnamed, and its holder has had its time to show a way down to it.
func (es *Endings) Unprovable(l *log.Log, from *peer.Peer, h *block.Header) bool {
	if !es.Unnamed(l, h) {
		return false
	}
	p := &es.closures.Of(l).proof
	since := p.advanced
	if g := p.guideOf(from); g != nil {
		since = max(since, g.since)
	}
	return es.node.Now()-since >= log.GoneAfter
}

// walking reports whether a walk has lately got further, or awaits an answer that may take it further.
func (es *Endings) walking(l *log.Log) bool {
	p := &es.closures.Of(l).proof
	still := es.node.Now() - p.advanced
	asking := slices.ContainsFunc(p.guides, func(g *guide) bool { return g.list.Open() })
	return len(p.links) > 0 && still < log.TickEvery || asking && still < log.GoneAfter
}

// AwaitsEnds reports whether the node may be about to learn that it takes more of a key that has left.
func (es *Endings) AwaitsEnds() bool {
	return slices.ContainsFunc(es.proving, es.walking) || es.heads.IdentifiesDeparted() || es.agreement.Awaited()
}
