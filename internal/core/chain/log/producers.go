package log

import (
	"cmp"
	"iter"
	"slices"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// keysIn yields the keys in a range of names that are listed, former or retired.
func (ls *Set) keysIn(names ident.Subtree) iter.Seq[ident.Key] {
	compare := func(key ident.Key, name uint64) int { return cmp.Compare(uint64(wire.ProducerOf(key)), name) }
	return func(yield func(ident.Key) bool) {
		for _, keys := range [...][]ident.Key{ls.node.Network.Producers, ls.node.Network.Former, ls.retiredKeys} {
			for i, _ := slices.BinarySearchFunc(keys, names.Bits, compare); i < len(keys) && compare(keys[i], names.Last()) <= 0; i++ {
				if !yield(keys[i]) {
					return
				}
			}
		}
	}
}

// FirstIn returns a key in a range of names that is listed, former or retired.
func (ls *Set) FirstIn(names ident.Subtree) (ident.Key, bool) {
	for key := range ls.keysIn(names) {
		return key, true
	}
	return ident.Key{}, false
}

// Listed returns the key with a name. Of several that share one, only that key's blocks are taken.
func (ls *Set) Listed(name wire.Producer) (holder ident.Key, found bool) {
	for key := range ls.keysIn(ident.SubtreeAt(uint64(name), ident.MaxDepth)) {
		if !found || ls.outranks(key, ls.signed(key), holder) {
			holder, found = key, true
		}
	}
	return holder, found
}

// signed reports whether somebody is known to sign with a key. Anybody can copy another's name, but not sign with the copy.
func (ls *Set) signed(key ident.Key) bool {
	return ls.proven[key] || ls.node.Signs(key) || ls.node.Store.Latest(key) != nil
}

// outranks orders two keys that share a name: one that has signed comes first, then a producer, and then the lower.
func (ls *Set) outranks(key ident.Key, signed bool, other ident.Key) bool {
	if signed != ls.signed(other) {
		return signed
	}
	if producer := ls.node.Network.IsProducer(key); producer != ls.node.Network.IsProducer(other) {
		return producer
	}
	return key.Compare(other) < 0
}

// WinsName reports whether a peer's header has taken a name from another key. The logs must then be listed again.
func (ls *Set) WinsName(from *peer.Peer, h *block.Header) bool {
	name := wire.ProducerOf(h.Producer)
	l := ls.byName[name]
	wins := l != nil && l.Key != h.Producer && ls.outranks(h.Producer, true, l.Key) &&
		slices.Contains(slices.Collect(ls.keysIn(ident.SubtreeAt(uint64(name), ident.MaxDepth))), h.Producer) && ls.node.GenuineFrom(from, h)
	if wins {
		ls.proven[h.Producer] = true
	}
	return wins
}

// classify notes whether a producer may still publish.
func (ls *Set) classify(l *Log) {
	key, listed := ls.Listed(l.Name)
	state := ls.node.Store.KeyState(l.Key)
	l.Retired, l.Sealed, l.Unlisted = state.Ends, state.Phase == store.KeySealed, !listed || key != l.Key
	l.Former = l.Retired == nil && !ls.node.Network.IsProducer(l.Key)
}

// Named returns the log of a listed producer, which it makes if need be, or nil.
func (ls *Set) Named(name wire.Producer) *Log {
	if l := ls.byName[name]; l != nil && !l.Unlisted {
		return l
	}
	key, listed := ls.Listed(name)
	if !listed {
		return nil
	}
	return ls.Open(key)
}

// Open makes the log of a key that has none, listed or not.
func (ls *Set) Open(key ident.Key) *Log {
	l := &Log{serial: ls.made, Key: key, Name: wire.ProducerOf(key)}
	ls.made++
	ls.byName[l.Name] = l
	ls.classify(l)
	ls.observer.Opened(l)
	ls.Refresh(l)
	ls.loadUncontested(l)
	l.settled, l.rises = l.riseAt(0), nil
	return l
}

// Of is Named for a key.
func (ls *Set) Of(key ident.Key) *Log {
	if l := ls.Named(wire.ProducerOf(key)); l != nil && l.Key == key {
		return l
	}
	return nil
}

func compareName(l *Log, name uint64) int { return cmp.Compare(uint64(l.Name), name) }

// Within returns the logs with a header in a range of names.
func (ls *Set) Within(names ident.Subtree) []*Log {
	first, _ := slices.BinarySearchFunc(ls.published, names.Bits, compareName)
	end, found := slices.BinarySearchFunc(ls.published, names.Last(), compareName)
	if found {
		end++
	}
	return ls.published[first:end]
}

// enter adds a log to the published ones, unless it is there.
func (ls *Set) enter(l *Log) {
	if i, found := slices.BinarySearchFunc(ls.published, uint64(l.Name), compareName); !found {
		ls.published = slices.Insert(ls.published, i, l)
	}
}

// Relist classifies all logs by the node's lists, which have changed. It returns those that this has closed, in no order.
func (ls *Set) Relist() (departed []*Log) {
	ls.retiredKeys = network.RetiredKeys(ls.node.Network.Retired)
	for name, l := range ls.byName {
		key, listed := ls.Listed(name)
		closed, unlisted := l.Closed(), l.Unlisted
		ls.classify(l)
		if l.Closed() && !closed {
			departed = append(departed, l)
		}
		if listed && key != l.Key {
			delete(ls.byName, name)
			ls.setSum(l, sums{})
		} else if closed != l.Closed() || unlisted != l.Unlisted {
			ls.Refresh(l)
		}
	}
	ls.published = slices.DeleteFunc(ls.published, func(l *Log) bool { return ls.byName[l.Name] != l })
	return departed
}

// OpenStored makes a log for each producer in the store that has none.
func (ls *Set) OpenStored() {
	for _, key := range ls.node.Store.Producers() {
		if name := wire.ProducerOf(key); ls.Named(name) == nil && ls.byName[name] == nil {
			ls.Open(key)
		}
	}
}

// Find returns the log that has a name, listed or not, or nil. It makes none.
func (ls *Set) Find(name wire.Producer) *Log { return ls.byName[name] }
