// Package storetest makes blocks and stores for tests.
package storetest

import (
	"fmt"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/suite"
	"github.com/larkcast/larkcast/internal/storage/position"
	"github.com/larkcast/larkcast/internal/storage/store"
)

// Two producers, in the order of their keys.
var Alice, Bob = ident.Key{1}, ident.Key{2}

// Retention is the age at which a store with the default options drops a block.
const Retention = store.DefaultWindow + store.DefaultGrace

var hasher = suite.Real()

// T is what these helpers need of a test.
type T interface {
	Helper()
	Fatalf(format string, args ...any)
}

// Must ends a test on an error.
func Must(t T, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

// Options returns the default options.
func Options() store.Options { return store.Options{Suite: hasher, Secret: 0x5ec2e75ec2e7} }

// Open opens a store with the default options, at time zero.
func Open(t T, disk store.FS) *store.Store {
	t.Helper()
	s, err := store.Open(disk, Options())
	Must(t, err)
	return s
}

// Block returns an unsigned block with the given body.
func Block(producer ident.Key, seq uint64, prev ident.Hash, body []byte) store.Item {
	return store.Item{Body: body, Header: &block.Header{
		Producer: producer, Seq: seq, Prev: prev, Hash: hasher.Sum(body), Size: uint32(len(body)), Beta: 3,
	}}
}

// Extend returns the n blocks that follow a position. Each branch has other bodies.
func Extend(at store.Position, branch string, n int) (items []store.Item) {
	for range n {
		body := fmt.Appendf(nil, "block %d of %x on %s", at.Seq+1, at.Producer[0], branch)
		items = append(items, Block(at.Producer, at.Seq+1, at.Hash, body))
		at = After(items[len(items)-1])
	}
	return items
}

// Chain returns a producer's first n blocks.
func Chain(producer ident.Key, n int) []store.Item {
	return Extend(store.Position{Producer: producer}, "main", n)
}

// After returns the position just after a block.
func After(item store.Item) store.Position {
	return store.Position{Producer: item.Header.Producer, Seq: item.Header.Seq, Hash: item.Header.Hash}
}

// Save saves blocks one by one.
func Save(t T, s *store.Store, now time.Duration, items ...store.Item) {
	t.Helper()
	for _, item := range items {
		Must(t, s.SaveAll([]store.Item{item}, now)[0])
	}
}

// Marks returns the marks, without lineages, just after some blocks.
func Marks(items ...store.Item) (marks []store.Mark) {
	for _, item := range items {
		marks = append(marks, store.Mark{Position: After(item)})
	}
	return marks
}

// Held is a history that folds nothing.
type Held []position.Block

// History returns the history of a node that holds some blocks.
func History(items ...store.Item) (held Held) {
	for i, item := range items {
		held = append(held, position.Block{Header: item.Header, Lineage: item.Header.LongLineage(), Serial: uint64(i + 1)})
	}
	return held
}

// Between returns the blocks from first to last.
func (h Held) Between(first, last uint64) []position.Block {
	return slices.DeleteFunc(slices.Clone(h), func(b position.Block) bool { return b.Seq < first || b.Seq > last })
}

// Outline is Between.
func (h Held) Outline(first, last uint64, _ []uint64) []position.Block { return h.Between(first, last) }

// Outdated reports whether a block had expired when it was saved.
func (Held) Outdated(b position.Block, _ uint64) bool { return b.Expired }

// Salt returns none.
func (Held) Salt() position.Salt { return 0 }

// ShowsFork reports whether a number up to one has several bodies.
func (h Held) ShowsFork(seq uint64) bool {
	return slices.ContainsFunc(h, func(b position.Block) bool {
		return b.Seq <= seq && slices.ContainsFunc(h, func(other position.Block) bool { return other.Seq == b.Seq && other.Hash != b.Hash })
	})
}

// SavedSince returns the numbers of the blocks after a serial, and the last serial.
func (h Held) SavedSince(serial uint64) (numbers []uint64, present uint64) {
	for _, b := range h {
		if present = max(present, b.Serial); b.Serial > serial {
			numbers = append(numbers, b.Seq)
		}
	}
	return numbers, present
}

// Taken returns the mark that a node of a network gives to a reader which took some blocks and siblings in this order.
func Taken(network string, items ...store.Item) []store.Mark {
	r := position.NewReader(store.Mark{}, History(items...), new(position.Memory))
	for _, item := range items {
		r.Changed([]uint64{item.Header.Seq}, 0)
		r.Owed()
		r.Take(item.Header, position.NetworkOf(network))
	}
	return []store.Mark{r.Mark()}
}
