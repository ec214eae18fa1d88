package chain

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/core/env"
	"github.com/larkcast/larkcast/internal/core/peer"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// A search for blocks (gap.go) asks contacts, and a private peer is nobody's contact. So a sentry carries searches both ways.

// maxPassedSearches bounds the searches that a sentry has passed to its private peers. One that drops out is passed again.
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
		return false // it cannot ask about a key that it has never listed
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

// passedSearch is another node's search, which a sentry has passed to its private peers.
type passedSearch struct {
	from       *peer.Peer
	theirNonce uint32
	log        *log
	span       wire.Span
	nonce      uint32
	began      env.Time
	asker      store.Asker
	lacking    []*peer.Peer // the private peers that have said no
	// held is the lowest block that a private peer has shown and this node lacked, or zero. heldAt is when it last did.
	held   uint64
	heldAt env.Time
}

// askedPrivatePeers has a sentry fetch from its private peers what another node seeks. It reports whether the List can be
// answered: each of them has said no or is gone, or the lowest block that they have is here.
func (c *Chain) askedPrivatePeers(from *peer.Peer, l *log, m *wire.List) bool {
	private, now := c.Table.Private(), c.Env.Now()
	if l == nil || len(private) == 0 || len(m.Spans) != 1 || len(c.Store.Versions(l.key, m.Spans[0].First)) > 0 {
		return true
	}
	s := c.passedSearchOf(from, l, m)
	if s.held != 0 && len(c.Store.Versions(l.key, s.held)) > 0 {
		return true
	}
	offered := s.held != 0 && now-s.heldAt < goneAfter
	if offered {
		c.Store.Want(s.asker, l.key, s.held)
	}
	awaited := false
	for _, p := range private {
		if slices.Contains(s.lacking, p) || now-max(s.began, p.Heard) >= goneAfter {
			continue
		}
		awaited = true
		if c.charge(from, requestCost) {
			c.requestHeaders(l, p, s.nonce, m.Spans, false)
		}
	}
	return !awaited && !offered
}

func (c *Chain) passedSearchOf(from *peer.Peer, l *log, m *wire.List) *passedSearch {
	i := slices.IndexFunc(c.passedSearches, func(s *passedSearch) bool {
		return s.from == from && s.log == l && s.theirNonce == m.Nonce && s.span == m.Spans[0]
	})
	if i >= 0 {
		return c.passedSearches[i]
	}
	s := &passedSearch{
		from: from, theirNonce: m.Nonce, log: l, span: m.Spans[0],
		nonce: c.Env.Rand.Uint32()>>11 | 1, began: c.Env.Now(), asker: c.Store.NewAsker(),
	}
	// A peer has one search for each producer, so it cannot push out the others'.
	c.passedSearches = slices.DeleteFunc(c.passedSearches, func(old *passedSearch) bool { return old.from == from && old.log == l })
	c.passedSearches = env.AppendLatest(c.passedSearches, maxPassedSearches, s)
	return s
}

// notePrivateReply takes one datagram of a private peer's answer to a passed search.
func (c *Chain) notePrivateReply(l *log, from *peer.Peer, m *wire.Headers) {
	i := slices.IndexFunc(c.passedSearches, func(s *passedSearch) bool { return s.log == l && s.nonce == m.Nonce })
	if i < 0 || !slices.Contains(c.Table.Private(), from) {
		return
	}
	s := c.passedSearches[i]
	if len(m.Entries) == 0 || m.Entries[0].Bare {
		if m.End && !slices.Contains(s.lacking, from) {
			s.lacking = append(s.lacking, from)
		}
		return
	}
	if seq := m.Entries[0].Header.Seq; s.span.First <= seq && seq <= min(s.span.Last, cmp.Or(s.held, maxSeq)) {
		s.held, s.heldAt = seq, c.Env.Now()
	}
}
