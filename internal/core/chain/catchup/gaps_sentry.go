package catchup

import (
	"cmp"
	"slices"

	"github.com/larkcast/larkcast/internal/core/chain/log"
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// A search for blocks (gaps.go) asks contacts, and a private peer is nobody's contact. So a sentry carries searches both ways.
// Any node carries a wide search to its contacts, and those carry it to the archives that they know.

// maxPassedSearches bounds the searches that a sentry has passed on for one peer. Further ones wait for those to end.
const maxPassedSearches = 256

// privateSearch is a private peer's question about a hole that one of its streams waits at.
type privateSearch struct {
	nonce uint32
	asker store.Asker
}

// searchedFor has a sentry seek the blocks that a private peer asks for, as it would for a stream of its own.
// It reports whether the List can be answered: each block up to the first that is held is established to be gone.
func (gs *Gaps) searchedFor(from *peer.Peer, m *wire.List) bool {
	if len(m.Spans) != 1 {
		return true
	}
	if m.Hash != (ident.Hash{}) {
		return gs.searchedVersionFor(from, m)
	}
	l := cmp.Or(gs.logs.Named(m.Producer), gs.logs.Find(m.Producer))
	if l == nil {
		return gs.askedContacts(from, m)
	}
	searches := gs.private.Of(from)
	if *searches == nil {
		*searches = map[ident.Key]privateSearch{}
	}
	s := (*searches)[l.Key]
	if s.asker == 0 || s.nonce != m.Nonce {
		s = privateSearch{m.Nonce, gs.node.Store.Leases.NewAsker()}
		(*searches)[l.Key] = s
	}
	seq := max(m.Spans[0].First, 1)
	for seq <= m.Spans[0].Last && len(gs.node.Store.Headers(l.Key, seq)) == 0 {
		if !gs.node.Store.Leases.SoughtOnRequest(l.Key, seq) {
			// The sentry catches up on this block by itself, if anybody has it. Of an unlisted key it only hears.
			return !gs.node.Sync.Starting() && gs.wants.UnclaimedThrough(l) == l.Top && !gs.heads.Reported(l.Name)
		}
		last, gone := gs.node.Store.Leases.Want(s.asker, l.Key, seq)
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
	return s.held != 0 && now-s.holder.Heard < log.GoneAfter && !slices.Contains(s.lacking, s.holder)
}

// askedOwnPeers has a node fetch what another seeks from its private peers, and in a wide search from its contacts.
// It reports whether the List can be answered: each of them has said no or is gone, or the lowest block that they have is here.
func (gs *Gaps) askedOwnPeers(from *peer.Peer, l *log.Log, m *wire.List) bool {
	if len(m.Spans) != 1 || l != nil && gs.hasVersion(l, m.Spans[0].First, m.Hash) {
		return true
	}
	if gs.node.AwaitsPrivatePeer() {
		return false
	}
	// A List to one's own sentry would begin a whole search there.
	carries := l != nil && !l.Unlisted && !gs.node.Table.BehindSentries()
	wide := carries && m.Wide
	var further []*peer.Peer
	if wide {
		further = gs.node.Contacts()
	} else if carries && m.Far {
		further = gs.connectedArchives()
	}
	if len(gs.node.Table.Private()) == 0 && !wide && len(further) == 0 {
		return true
	}
	s := gs.passedSearchOf(from, m)
	if s == nil {
		return false
	}
	if l == nil { // it cannot fetch the blocks, but they are not gone while one of those has them
		return gs.passOn(s, gs.node.Table.Private())
	}
	if s.held != 0 && gs.hasVersion(l, s.held, m.Hash) {
		return true
	}
	// A block that this node will not take is no offer, since it could never hand that on. A peer's word lifts no cap on versions.
	if s.shown != nil && (gs.endings.Unprovable(l, s.holder, &s.shown.Header) || !gs.node.Store.Accepts(&s.shown.Header)) {
		if !slices.Contains(s.lacking, s.holder) {
			s.lacking = append(s.lacking, s.holder)
		}
		s.held, s.holder, s.shown = 0, nil, nil
	}
	peers := gs.node.Table.Private()
	if wide || len(further) > 0 {
		peers = slices.Concat(peers, gs.stillToAsk(s, further))
	}
	if s.offered(gs.node.Now()) {
		gs.fetchOffered(l, s)
	}
	return gs.passOn(s, peers)
}

func (gs *Gaps) connectedArchives() (peers []*peer.Peer) {
	if gs.archives == nil {
		return nil
	}
	if keys := gs.archives.KnownArchives(); len(keys) > 0 {
		gs.node.Table.EachPeer(func(p *peer.Peer) {
			if slices.Contains(keys, p.Key) {
				peers = append(peers, p)
			}
		})
	}
	return peers
}

// stillToAsk returns those of some peers that a wide search waits for. They have PollTime to offer a block, and offerPatience
// to deliver it. After that the offer is dropped: one liar may be a contact of every node that the searcher asks.
func (gs *Gaps) stillToAsk(s *passedSearch, peers []*peer.Peer) []*peer.Peer {
	now := gs.node.Now()
	if age := now - s.began; age < log.PollTime || s.offered(now) && age < offerPatience {
		return slices.DeleteFunc(slices.Clone(peers), func(p *peer.Peer) bool { return p == s.from })
	}
	if !gs.node.IsPrivate(s.holder) {
		s.held, s.holder, s.shown = 0, nil, nil
	}
	return nil
}

// InterimAnswer returns what a node says of a search that it cannot answer yet. A sentry that does not list the key will
// never fetch the block, and to be unsure counts only for a time. So it shows the header, as the holder would.
// A node that fetches from an archive does so too, since in a wide search only a header is an offer.
func (gs *Gaps) InterimAnswer(from *peer.Peer, m *wire.List) *wire.Headers {
	s := gs.passed.byPeer.Get(from)[passedName{m.Producer, m.Nonce}]
	if s != nil && s.shown != nil && s.offered(gs.node.Now()) && (m.Far || gs.logs.Named(m.Producer) == nil) {
		return &wire.Headers{Producer: m.Producer, Nonce: m.Nonce, Entries: []wire.Entry{*s.shown}}
	}
	return &wire.Headers{Producer: m.Producer, Nonce: m.Nonce, Unsure: true}
}

// askedContacts is for a key that a sentry has never listed, and so cannot fetch. It reports whether no contact has the blocks.
func (gs *Gaps) askedContacts(from *peer.Peer, m *wire.List) bool {
	s := gs.passedSearchOf(from, m)
	return s != nil && gs.passOn(s, gs.node.ContactsAndKept()) && len(s.lacking) > 0 && !gs.node.Sync.Starting()
}

// passOn asks those of some peers that have not said no. It reports whether none of them offers a block or is still waited for.
func (gs *Gaps) passOn(s *passedSearch, peers []*peer.Peer) (none bool) {
	now := gs.node.Now()
	none = !s.offered(now)
	for _, p := range gs.node.Sample(peers, len(peers), func(p *peer.Peer) bool { return slices.Contains(s.lacking, p) }) {
		// Time alone says nothing, since the budget may have kept the Lists back.
		gone := s.sent[p] >= int(log.GoneAfter/log.TickEvery) && now-max(s.began, p.Heard) >= log.GoneAfter
		none = none && (gone || s.sent[p] > maxUnanswered)
		list := &wire.List{Producer: s.theirs.Producer, Nonce: s.nonce, Search: true, Far: s.theirs.Wide, Spans: s.theirs.Spans, Hash: s.theirs.Hash}
		if gs.node.Spend(s.from, uplink.WireSize(list)) && gs.node.Uplink.Send(p, wire.Control, list) {
			s.sent[p]++
		}
	}
	s.ended = none
	return none
}

// passed is the searches that a sentry has passed on. A peer may have several for one producer: its own, and those that it
// passes on for others.
type passedSearches struct {
	byPeer  peer.Slot[map[passedName]*passedSearch] // by the peer's nonce
	byNonce map[passedName]*passedSearch
}

// passedName is what the answers to a passed search say of it.
type passedName struct {
	producer wire.Producer
	nonce    uint32
}

// drop forgets some of a peer's searches.
func (all *passedSearches) drop(from *peer.Peer, match func(*passedSearch) bool) {
	for theirs, s := range all.byPeer.Get(from) {
		if match(s) {
			delete(all.byPeer.Get(from), theirs)
			delete(all.byNonce, passedName{theirs.producer, s.nonce})
		}
	}
}

// passedSearchOf returns the search that a List is part of, which it begins if need be. It returns nil if there is no room.
func (gs *Gaps) passedSearchOf(from *peer.Peer, m *wire.List) *passedSearch {
	all, now := &gs.passed, gs.node.Now()
	old := all.byPeer.Get(from)[passedName{m.Producer, m.Nonce}]
	if old != nil && old.theirs.Spans[0] == m.Spans[0] && old.theirs.Hash == m.Hash {
		old.repeated = now
		return old
	}
	full := len(all.byPeer.Get(from)) >= maxPassedSearches
	all.drop(from, func(s *passedSearch) bool { return s == old || full && s.ended || now-s.repeated > log.GoneAfter })
	if len(all.byPeer.Get(from)) >= maxPassedSearches || from.Gone {
		return nil
	}
	s := &passedSearch{
		from: from, theirs: &wire.List{Producer: m.Producer, Nonce: m.Nonce, Search: true, Wide: m.Wide, Spans: slices.Clone(m.Spans), Hash: m.Hash},
		nonce: gs.node.ListNonce(), began: now, repeated: now, asker: gs.node.Store.Leases.NewAsker(), sent: map[*peer.Peer]int{},
	}
	if all.byPeer.Get(from) == nil {
		*all.byPeer.Of(from) = map[passedName]*passedSearch{}
	}
	all.byPeer.Get(from)[passedName{m.Producer, m.Nonce}] = s
	all.byNonce[passedName{m.Producer, s.nonce}] = s
	return s
}

// NotePassedReply takes one datagram of an answer to a passed search. Once all have said no, it calls answer with
// the searcher's List, which then need not be repeated.
func (gs *Gaps) NotePassedReply(from *peer.Peer, m *wire.Headers, answer func(*peer.Peer, *wire.List)) {
	s := gs.passed.byNonce[passedName{m.Producer, m.Nonce}]
	if s == nil || s.sent[from] == 0 {
		return
	}
	// In a wide search only a header is an offer. Otherwise each node would begin a search on a sentry's first answer, and so on.
	carried := gs.node.IsPrivate(from) || gs.node.IsPrivate(s.from)
	if m.Unsure && carried && !s.offered(gs.node.Now()) {
		s.held, s.holder, s.shown = s.theirs.Spans[0].Last, from, nil // until it knows better
	}
	// A passed block is no offer. Its body may be gone, and each node that took it up would begin a search that keeps the others' alive.
	entries := slices.DeleteFunc(slices.Clone(m.Entries), func(e wire.Entry) bool { return e.Passed })
	if len(entries) == 0 || entries[0].Bare {
		offered := len(entries) < len(m.Entries) && s.holder == from && s.shown != nil // in an earlier datagram
		if m.End && !offered && !slices.Contains(s.lacking, from) {
			s.lacking = append(s.lacking, from)
			if len(s.lacking) == len(s.sent) && !s.ended {
				answer(s.from, s.theirs)
			}
		}
		return
	}
	h, span := &entries[0].Header, s.theirs.Spans[0]
	sought := wire.ProducerOf(h.Producer) == m.Producer && span.First <= h.Seq && h.Seq <= min(span.Last, cmp.Or(s.held, log.MaxSeq))
	if sought && isVersion(h, s.theirs.Hash) && gs.node.GenuineFrom(from, h) {
		s.held, s.holder, s.shown = h.Seq, from, new(entries[0])
	}
}

// Forget ends the searches that were passed on for a peer.
func (gs *Gaps) Forget(p *peer.Peer) {
	gs.passed.drop(p, func(*passedSearch) bool { return true })
}
