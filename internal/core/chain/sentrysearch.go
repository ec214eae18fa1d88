package chain

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// A search for blocks (gap.go) asks contacts, and a private peer is nobody's contact. So a sentry carries searches both ways.

// maxPassedSearches bounds the searches that a sentry has passed on for one peer. Further ones wait for those to end.
const maxPassedSearches = 256

// privateSearch is a private peer's question about a hole that one of its streams waits at.
type privateSearch struct {
	nonce uint32
	asker store.Asker
}

// searchedFor has a sentry seek the blocks that a private peer asks for, as it would for a stream of its own.
// It reports whether the List can be answered: each block up to the first that is held is established to be gone.
func (c *Chain) searchedFor(from *peer.Peer, m *wire.List) bool {
	if len(m.Spans) != 1 {
		return true
	}
	l := cmp.Or(c.logNamed(m.Producer), c.producers.byName[m.Producer])
	if l == nil {
		return c.askedContacts(from, m)
	}
	if c.searches[from] == nil {
		c.searches[from] = map[ident.Key]privateSearch{}
	}
	s := c.searches[from][l.key]
	if s.asker == 0 || s.nonce != m.Nonce {
		s = privateSearch{m.Nonce, c.Store.NewAsker()}
		c.searches[from][l.key] = s
	}
	seq := max(m.Spans[0].First, 1)
	for seq <= m.Spans[0].Last && len(c.Store.Versions(l.key, seq)) == 0 {
		if !c.Store.FetchedOnRequest(l.key, seq) {
			// The sentry catches up on this block by itself, if anybody has it. Of an unlisted key it only hears.
			return !c.starting() && c.unclaimedThrough(l) == l.top && c.unlisted.find(l.name) == nil
		}
		last, gone := c.Store.Want(s.asker, l.key, seq)
		if !gone {
			return false
		}
		seq = last + 1
	}
	return true
}

// passedSearch is a peer's search, which a sentry has passed to nodes that the peer cannot ask.
type passedSearch struct {
	from   *peer.Peer
	theirs *wire.List
	nonce  uint32
	began  env.Time
	// repeated is when the peer last sent its List, and ended says that it was then answered.
	repeated env.Time
	ended    bool
	asker    store.Asker
	sent     map[*peer.Peer]int // how many Lists each has been sent
	lacking  []*peer.Peer       // those that have said no
	// held is the lowest block that one of them has shown, or zero, and holder is that peer.
	held   uint64
	holder *peer.Peer
	shown  *wire.Entry // its header, or nil
}

func (s *passedSearch) offered(now env.Time) bool {
	return s.held != 0 && now-s.holder.Heard < goneAfter && !slices.Contains(s.lacking, s.holder)
}

// askedPrivatePeers has a sentry fetch from its private peers what another node seeks. It reports whether the List can be
// answered: each of them has said no or is gone, or the lowest block that they have is here.
func (c *Chain) askedPrivatePeers(from *peer.Peer, l *log, m *wire.List) bool {
	if len(m.Spans) != 1 || l != nil && len(c.Store.Versions(l.key, m.Spans[0].First)) > 0 {
		return true
	}
	if c.awaitsPrivatePeer() {
		return false
	}
	if len(c.Table.Private()) == 0 {
		return true
	}
	s := c.passedSearchOf(from, m)
	if s == nil {
		return false
	}
	if l == nil { // it cannot fetch the blocks, but they are not gone while one of those has them
		return c.passOn(s, c.Table.Private())
	}
	if s.held != 0 && len(c.Store.Versions(l.key, s.held)) > 0 {
		return true
	}
	if s.offered(c.Env.Now()) {
		c.Store.Want(s.asker, l.key, s.held)
	}
	return c.passOn(s, c.Table.Private())
}

// interimAnswer returns what a node says of a search that it cannot answer yet. A sentry that does not list the key will
// never fetch the block, and to be unsure counts only for a time. So it shows the header, as the holder would.
func (c *Chain) interimAnswer(from *peer.Peer, m *wire.List) *wire.Headers {
	s := c.passedSearches.byPeer[from][m.Producer]
	if s != nil && s.theirs.Nonce == m.Nonce && s.shown != nil && s.offered(c.Env.Now()) && c.logNamed(m.Producer) == nil {
		return &wire.Headers{Producer: m.Producer, Nonce: m.Nonce, Entries: []wire.Entry{*s.shown}}
	}
	return &wire.Headers{Producer: m.Producer, Nonce: m.Nonce, Unsure: true}
}

// awaitsPrivatePeer reports whether a private peer has no session, and has not had goneAfter to call since this node
// started or woke, or since one was last heard. A sentry cannot dial it, and must not say for it that blocks are gone.
func (c *Chain) awaitsPrivatePeer() bool {
	absent := func(key ident.Key) bool {
		return !slices.ContainsFunc(c.Table.Private(), func(p *peer.Peer) bool { return p.Key == key })
	}
	return c.Env.Now()-max(c.readiness.awake, c.privateLeft) < goneAfter && slices.ContainsFunc(c.PrivatePeers, absent)
}

// askedContacts is for a key that a sentry has never listed, and so cannot fetch. It reports whether no contact has the blocks.
func (c *Chain) askedContacts(from *peer.Peer, m *wire.List) bool {
	s := c.passedSearchOf(from, m)
	return s != nil && c.passOn(s, c.contacts()) && len(s.lacking) > 0 && !c.starting()
}

// passOn asks those of some peers that have not said no. It reports whether none of them offers a block or is still waited for.
func (c *Chain) passOn(s *passedSearch, peers []*peer.Peer) (none bool) {
	now := c.Env.Now()
	none = !s.offered(now)
	for _, p := range c.sample(peers, len(peers), func(p *peer.Peer) bool { return slices.Contains(s.lacking, p) }) {
		// Time alone says nothing, since the budget may have kept the Lists back.
		gone := s.sent[p] >= int(goneAfter/tickEvery) && now-max(s.began, p.Heard) >= goneAfter
		none = none && (gone || s.sent[p] > maxUnanswered)
		list := &wire.List{Producer: s.theirs.Producer, Nonce: s.nonce, Search: true, Spans: s.theirs.Spans}
		if c.spend(s.from, uplink.WireSize(list)) && c.Uplink.Send(p, wire.Control, list) {
			s.sent[p]++
		}
	}
	s.ended = none
	return none
}

// passedSearches is the searches that a sentry has passed on. A peer has one for each producer.
type passedSearches struct {
	byPeer  map[*peer.Peer]map[wire.Producer]*passedSearch
	byNonce map[passedName]*passedSearch
}

// passedName is what the answers to a passed search say of it.
type passedName struct {
	producer wire.Producer
	nonce    uint32
}

// drop forgets some of a peer's searches.
func (all *passedSearches) drop(from *peer.Peer, match func(*passedSearch) bool) {
	for producer, s := range all.byPeer[from] {
		if match(s) {
			delete(all.byPeer[from], producer)
			delete(all.byNonce, passedName{producer, s.nonce})
		}
	}
	if len(all.byPeer[from]) == 0 {
		delete(all.byPeer, from)
	}
}

// passedSearchOf returns the search that a List is part of, which it begins if need be. It returns nil if there is no room.
func (c *Chain) passedSearchOf(from *peer.Peer, m *wire.List) *passedSearch {
	all, now := &c.passedSearches, c.Env.Now()
	old := all.byPeer[from][m.Producer]
	if old != nil && old.theirs.Nonce == m.Nonce && old.theirs.Spans[0] == m.Spans[0] {
		old.repeated = now
		return old
	}
	full := len(all.byPeer[from]) >= maxPassedSearches
	all.drop(from, func(s *passedSearch) bool { return s == old || full && s.ended || now-s.repeated > goneAfter })
	if len(all.byPeer[from]) >= maxPassedSearches || from.Gone {
		return nil
	}
	s := &passedSearch{
		from: from, theirs: &wire.List{Producer: m.Producer, Nonce: m.Nonce, Spans: slices.Clone(m.Spans)},
		nonce: c.Env.Rand.Uint32()>>11 | 1, began: now, repeated: now, asker: c.Store.NewAsker(), sent: map[*peer.Peer]int{},
	}
	if all.byPeer[from] == nil {
		all.byPeer[from] = map[wire.Producer]*passedSearch{}
	}
	all.byPeer[from][m.Producer] = s
	all.byNonce[passedName{m.Producer, s.nonce}] = s
	return s
}

// notePassedReply takes one datagram of an answer to a passed search.
func (c *Chain) notePassedReply(from *peer.Peer, m *wire.Headers) {
	s := c.passedSearches.byNonce[passedName{m.Producer, m.Nonce}]
	if s == nil || s.sent[from] == 0 {
		return
	}
	if m.Unsure && !s.offered(c.Env.Now()) {
		s.held, s.holder, s.shown = s.theirs.Spans[0].Last, from, nil // until it knows better
	}
	if len(m.Entries) == 0 || m.Entries[0].Bare {
		if m.End && !slices.Contains(s.lacking, from) {
			s.lacking = append(s.lacking, from)
		}
		return
	}
	h, span := &m.Entries[0].Header, s.theirs.Spans[0]
	sought := wire.ProducerOf(h.Producer) == m.Producer && span.First <= h.Seq && h.Seq <= min(span.Last, cmp.Or(s.held, maxSeq))
	if sought && c.genuineFrom(from, h) {
		s.held, s.holder, s.shown = h.Seq, from, new(m.Entries[0])
	}
}
