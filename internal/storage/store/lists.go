package store

import (
	"runtime"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
)

// keysAtOnce is how many keys are reviewed under one hold of the lock, in under a millisecond.
const keysAtOnce = 512

// listChange is new lists, and the keys whose states have yet to follow from them. The next write of the heads reviews those.
//
// Invariant: a key is reviewed before its state is read or changed, so the change seems to be made at once. A second review changes nothing.
type listChange struct {
	lists         *network.Network
	entries       []network.Retired // joined
	revocable     map[ident.Key]bool
	trusted       NodeTags
	clock, paused time.Duration
	unreviewed    []ident.Key
}

// NoteLists gives each key the state that follows from new lists. revocable tells the seals that last only while they are listed.
//
// A key that has newly left is open for a retention. It keeps its state until it is a producer again, or is in no list,
// is not sealed and has no header here. A key that stays a former one and no more is not looked at again, since there can be very many.
func (s *Store) NoteLists(n *network.Network, revocable func(ident.Key) bool, now env.Time) {
	c := &listChange{lists: n, entries: network.JoinRetired(n.Retired), revocable: map[ident.Key]bool{}, trusted: tagsOf(n.Trusted), clock: s.epoch + now}
	for _, r := range c.entries {
		if r.Sealed && revocable(r.Key) {
			c.revocable[r.Key] = true
		}
	}
	s.update(func() {
		x, d := s.index, &s.index.departures
		x.reviewAll()
		others, first := d.notOnlyFormer, d.notOnlyFormer == nil
		if first {
			others = slices.Collect(d.byKey.keys())
		}
		others = ident.Union(ident.Union(ident.Sorted(others), network.RetiredKeys(c.entries)), ident.Sorted(x.producers))
		came, went := ident.Differences(n.Former, d.former)
		c.unreviewed, c.paused = append(append(came, went...), others...), d.paused
		d.former, d.notOnlyFormer, d.change = n.Former, []ident.Key{}, c
		if first {
			x.reviewAll()
			d.forgetNames()
		} else if x.reviewSome(); d.change != nil {
			for _, key := range x.producers {
				x.review(key)
			}
		}
		for _, r := range n.Retired {
			if r.Seq > 1 && x.reviewed(r.Key).Sealed {
				x.edit(r.Key) // streams are owed its blocks, even if no peer has a header
			}
		}
	})
}

// reviewSome goes on with the change of the lists, if there is one.
func (x *index) reviewSome() {
	c := x.departures.change
	if c == nil {
		return
	}
	some := c.unreviewed[:min(keysAtOnce, len(c.unreviewed))]
	for _, key := range some {
		if x.review(key) {
			x.departures.notOnlyFormer = append(x.departures.notOnlyFormer, key)
		}
	}
	if c.unreviewed = c.unreviewed[len(some):]; len(c.unreviewed) == 0 {
		x.departures.change = nil
	}
}

func (x *index) reviewAll() {
	for x.departures.change != nil {
		x.reviewSome()
	}
}

// review applies the change to one key, and reports whether that has a state for another reason than being a former key.
func (x *index) review(key ident.Key) (notOnlyFormer bool) {
	d, c := &x.departures, x.departures.change
	old, known := d.find(key)
	former, own, h := c.lists.IsFormer(key), network.EntriesOf(c.entries, key), x.histories[key]
	if !former && own == nil && (!old.sealedForGood() && (h == nil || h.latest == nil) || c.lists.IsProducer(key)) {
		if known {
			x.setDeparture(key, departure{})
		}
		if old.Agreed {
			d.raiseReturns(key, d.returnsOf(key)+1)
		}
		return false
	}
	if !known {
		old.term = d.newTerm(key, c.clock, c.paused, x.retention)
	}
	if next := old.under(own, c.revocable[key], c.trusted, c.clock-c.paused); !known || next.term != old.term || !slices.Equal(next.ends, old.ends) {
		x.setDeparture(key, next)
	}
	return !former || own != nil
}

// reviewed returns a key's entry, which is the zero one if the key has not left. The caller holds the lock for writing.
func (x *index) reviewed(key ident.Key) departure {
	if x.departures.change != nil {
		x.review(key)
	}
	return x.departures.of(key)
}

// rlockReviewed takes the lock for reading, once a key's entry is up to date.
func (s *Store) rlockReviewed(key ident.Key) {
	if s.mu.RLock(); s.index.departures.change != nil {
		s.mu.RUnlock()
		s.mu.Lock()
		s.index.reviewed(key)
		s.mu.Unlock()
		s.mu.RLock()
	}
}

// lockAllReviewed takes the lock once all entries are up to date. Others can have it meanwhile.
func (s *Store) lockAllReviewed() {
	for s.mu.Lock(); s.index.departures.change != nil; s.mu.Lock() {
		s.index.reviewSome()
		s.mu.Unlock()
		runtime.Gosched()
	}
}
