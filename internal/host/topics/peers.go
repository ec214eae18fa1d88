package topics

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// All links with one peer share a connection, so a node's cost goes by its peers. Peers tell each other which topics they read.
// A topic then has its first links without a search, and a node with many topics keeps to the peers that it has.
const (
	// A node that favours so many peers dials another only for a topic with under leastDialed links.
	favouredPeers, leastDialed = (fullTopics + 4) * wantDialed, wantDialed / 2
	// A dialed peer is favoured for so many rotations. Others then get its links, so the halves of a healed partition join.
	leastFavour, mostFavour = 2, 10
	// listWithin is how long a newly dialed peer's list is waited for.
	listWithin = time.Second
)

// mark names a topic in a list. One that is mistaken for another costs a dial.
type mark uint32

const markSize = 4

func markOf(topic string) mark {
	sum := sha256.Sum256([]byte(topic))
	return mark(binary.BigEndian.Uint32(sum[:]))
}

// peer is a node with which some topic has a link, or that one is dialing.
type peer struct {
	links    []*link
	dials    int       // those of the links that this node dialed, and the dials under way
	chosen   time.Time // when it became favoured
	favoured time.Time // until when
	reads    []mark    // sorted
	told     uint64    // the edition of this node's list that it has
}

func (p *peer) isFavoured(now time.Time) bool { return p.dials > 0 && now.Before(p.favoured) }

// peers is shared by a node's topics.
type peers struct {
	mu      sync.Mutex // taken after a topic's
	all     map[ident.Key]*peer
	own     []mark
	edition uint64
	leads   map[string][]ident.Key // by the services that are being searched for
}

// change runs f on a peer, which is kept for as long as it is in use.
func (ps *peers) change(key ident.Key, f func(*peer)) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p := ps.all[key]
	if p == nil {
		p = new(peer)
	}
	if f(p); p.dials > 0 || len(p.links) > 0 {
		ps.all[key] = p
	} else {
		delete(ps.all, key)
	}
}

func (ps *peers) join(l *link) {
	ps.change(l.conn.Peer(), func(p *peer) {
		if p.links = append(p.links, l); l.dialed {
			p.dials++
		}
	})
}

func (ps *peers) part(l *link) {
	ps.change(l.conn.Peer(), func(p *peer) {
		if p.links = slices.DeleteFunc(p.links, func(o *link) bool { return o == l }); l.dialed {
			p.dials--
		}
	})
}

// crowded is called with mu held.
func (ps *peers) crowded(now time.Time) bool {
	count := 0
	for _, p := range ps.all {
		if p.isFavoured(now) {
			count++
		}
	}
	return count >= favouredPeers
}

// awaited counts the newly dialed peers whose lists may yet spare a dial. The caller holds mu.
func (ps *peers) awaited(now time.Time) (count int) {
	for _, p := range ps.all {
		if p.reads == nil && now.Sub(p.chosen) < listWithin {
			count++
		}
	}
	return count
}

// beginDial reports whether a peer may be dialed. Then endDial must follow.
func (ps *peers) beginDial(key ident.Key, needed bool, rotation time.Duration) (ok bool) {
	now := time.Now()
	ps.change(key, func(p *peer) {
		if ok = p.isFavoured(now); !ok && (!ps.crowded(now) || needed && ps.awaited(now) < fullTopics) {
			ok, p.chosen, p.favoured = true, now, now.Add(leastFavour*rotation+rand.N((mostFavour-leastFavour)*rotation))
		}
		if ok {
			p.dials++
		}
	})
	return ok
}

func (ps *peers) endDial(key ident.Key) { ps.change(key, func(p *peer) { p.dials-- }) }

// reading returns the peers that say they read a topic, each part in random order.
func (ps *peers) reading(topic mark) (favoured, others []ident.Key) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	now := time.Now()
	for key, p := range ps.all {
		if _, reads := slices.BinarySearch(p.reads, topic); reads && p.isFavoured(now) {
			favoured = append(favoured, key)
		} else if reads {
			others = append(others, key)
		}
	}
	for _, keys := range [][]ident.Key{favoured, others} {
		rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	}
	return favoured, others
}

// prefer puts the favoured readers of a topic ahead of what a search has found, if the node has peers enough.
func (ps *peers) prefer(topic mark, found []ident.Key) []ident.Key {
	favoured, _ := ps.reading(topic)
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if !ps.crowded(time.Now()) {
		return found
	}
	return slices.Concat(favoured, slices.DeleteFunc(found, func(key ident.Key) bool { return slices.Contains(favoured, key) }))
}

// hear takes a peer's list.
func (ps *peers) hear(key ident.Key, reads []mark) {
	slices.Sort(reads)
	ps.change(key, func(p *peer) { p.reads = reads })
}

// publish sets this node's list, and has one link with each peer write it.
func (ps *peers) publish(own []mark) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if slices.Sort(own); !slices.Equal(own, ps.own) {
		ps.own = own
		ps.edition++
	}
	for _, p := range ps.all {
		if p.told != ps.edition && len(p.links) > 0 {
			signal(p.links[rand.N(len(p.links))].wake)
		}
	}
}

// appendList adds this node's list to a write, unless the peer has it.
func (ps *peers) appendList(b []byte, to ident.Key) []byte {
	ps.change(to, func(p *peer) {
		if p.told != ps.edition {
			b, p.told = frame{kind: kindTopics, marks: ps.own}.appendTo(b), ps.edition
		}
	})
	return b
}
