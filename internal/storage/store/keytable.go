package store

import (
	"iter"

	"github.com/tidwall/btree"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// keyTable is an ordered map for hundreds of thousands of keys. Unlike a Go map it takes sorted keys without missing
// the processor's cache, and is copied in no time. The zero value is empty.
type keyTable[V any] struct{ tree *btree.BTreeG[keyed[V]] }

type keyed[V any] struct {
	key   ident.Key
	value V
}

func (t *keyTable[V]) len() int {
	if t.tree == nil {
		return 0
	}
	return t.tree.Len()
}

func (t *keyTable[V]) get(key ident.Key) (value V, found bool) {
	if t.tree == nil {
		return value, false
	}
	item, found := t.tree.Get(keyed[V]{key: key})
	return item.value, found
}

func (t *keyTable[V]) has(key ident.Key) bool {
	_, found := t.get(key)
	return found
}

func (t *keyTable[V]) set(key ident.Key, value V) {
	if t.tree == nil {
		less := func(a, b keyed[V]) bool { return a.key.Less(&b.key) }
		t.tree = btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})
	}
	t.tree.Load(keyed[V]{key, value}) // which is Set, and faster at the end
}

func (t *keyTable[V]) delete(key ident.Key) {
	if t.tree != nil {
		t.tree.Delete(keyed[V]{key: key})
	}
}

// all yields the entries in order. The table must not change meanwhile.
func (t *keyTable[V]) all() iter.Seq2[ident.Key, V] {
	return func(yield func(ident.Key, V) bool) {
		if t.tree != nil {
			t.tree.Scan(func(item keyed[V]) bool { return yield(item.key, item.value) })
		}
	}
}

func (t *keyTable[V]) keys() iter.Seq[ident.Key] {
	return func(yield func(ident.Key) bool) {
		for key := range t.all() {
			if !yield(key) {
				return
			}
		}
	}
}

// clone counts as a change of the table, for its lock.
func (t *keyTable[V]) clone() keyTable[V] {
	if t.tree == nil {
		return keyTable[V]{}
	}
	return keyTable[V]{t.tree.Copy()}
}
