package overlay

import (
	"slices"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// sorted holds items in order of the leading bits of their IDs, which are distinct. The bits have a
// slice of their own, so that a search follows no pointers.
type sorted[T any] struct {
	tops  []uint64
	items []T
}

func (s *sorted[T]) within(tree ident.Subtree) []T {
	first, _ := slices.BinarySearch(s.tops, tree.Bits)
	count, found := slices.BinarySearch(s.tops[first:], tree.Last())
	if found {
		count++
	}
	return s.items[first : first+count : first+count]
}

// get returns the zero value if there is no such item.
func (s *sorted[T]) get(top uint64) (item T) {
	if i, found := slices.BinarySearch(s.tops, top); found {
		item = s.items[i]
	}
	return item
}

func (s *sorted[T]) insert(top uint64, item T) {
	i, _ := slices.BinarySearch(s.tops, top)
	s.tops, s.items = slices.Insert(s.tops, i, top), slices.Insert(s.items, i, item)
}

func (s *sorted[T]) remove(top uint64) {
	if i, found := slices.BinarySearch(s.tops, top); found {
		s.tops, s.items = slices.Delete(s.tops, i, i+1), slices.Delete(s.items, i, i+1)
	}
}
