package store_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/store"
	"github.com/larkcast/larkcast/internal/storage/store/memfs"
	st "github.com/larkcast/larkcast/internal/storage/store/storetest"
)

// linked returns a chain as a node signs it, with labels and every field of its headers in use.
func linked(producer ident.Key, n int) []store.Item { return linkedAs(producer, n, block.V3) }

// linkedAs is linked with headers that take turns at some versions.
func linkedAs(producer ident.Key, n int, versions ...block.Version) []store.Item {
	chain, parent := st.Chain(producer, n), block.LongLineage{}
	for i, item := range chain {
		h := item.Header
		h.Version, h.Root.Data, h.Sig = versions[i%len(versions)], block.Digest(h.Hash[:]), block.Signature(slices.Concat(h.Hash[:], h.Prev[:]))
		if h.Version != block.V1 {
			h.Label, h.Parent, h.Root.Parity = fmt.Sprint(i*i%1009), parent.Short, block.Digest(h.Hash[16:])
		}
		if h.Version == block.V3 {
			h.ParentTail = parent.Tail
		}
		parent = h.LongLineage()
	}
	return chain
}

// tells returns all that a store says of Alice's blocks.
func tells(t *testing.T, s *store.Store, blocks []store.Item, now time.Duration) (said []any) {
	for _, item := range blocks {
		h := item.Header
		age, held := s.Age(h, now)
		said = append(said, age, held, s.Downtime(h), s.Order(h), s.Rejected(h), s.HeaderByRef(h.Ref()), s.Headers(st.Alice, h.Seq),
			s.LastBelow(st.Alice, h.Seq), s.Descend(h, h.Seq/2), s.Between(st.Alice, h.Seq, h.Seq+20), s.History(st.Alice).Between(h.Seq-1, h.Seq+1))
		if held {
			wantHeld(t, s, item)
		}
	}
	return append(said, s.Between(st.Alice, 0, store.MaxSeq), s.BranchEnds(st.Alice, 100), s.Forked(st.Alice), s.Stats())
}

func TestPackingChangesNoAnswer(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		r, s := rand.New(rand.NewPCG(seed, 0)), st.Open(t, memfs.New())
		blocks := linkedAs(st.Alice, 200, block.V3, block.V2, block.V3, block.V3, block.V1)
		for i := range 3 {
			blocks = append(blocks, st.Extend(st.After(blocks[r.IntN(200)]), fmt.Sprint(i), 1+r.IntN(3))...)
		}
		blocks[r.IntN(200)].Rejected = true
		for _, i := range r.Perm(len(blocks))[2:] {
			blocks[i].Age, blocks[i].Downtime = time.Duration(r.Int64N(1e9)), time.Duration(r.IntN(1000))*time.Millisecond
			st.Save(t, s, 0, blocks[i])
		}
		loose := tells(t, s, blocks, time.Minute)
		st.Must(t, s.Prune(time.Minute))
		if !slices.ContainsFunc(blocks[:200], func(b store.Item) bool { return s.Has(b.Header) && s.ByRef(b.Header.Ref()) != b.Header }) {
			t.Fatalf("seed %d: no block is packed", seed)
		}
		for i, got := range tells(t, s, blocks, time.Minute) {
			if !reflect.DeepEqual(got, loose[i]) {
				t.Fatalf("seed %d: answer %d is %+v, and was %+v", seed, i, got, loose[i])
			}
		}
	}
}

// A history that is packed keeps its blocks and their Refs through siblings, pruning in the middle of a pack, and a start.
func TestPackedBlocksTakeSiblingsAndExpire(t *testing.T) {
	t.Parallel()
	disk, chain := memfs.New(), linked(st.Alice, 100)
	s := st.Open(t, disk)
	for i, item := range chain {
		st.Save(t, s, time.Duration(i)*time.Minute/2, item)
	}
	sibling := st.Extend(st.After(chain[68]), "fork", 1)[0]
	st.Save(t, s, time.Hour, sibling)
	st.Must(t, s.Prune(st.Retention+20*time.Minute))
	for range 2 {
		wantEqual(t, "the base", s.Base(st.Alice), 42)
		wantEqual(t, "the versions", len(s.Headers(st.Alice, 70)), 2)
		for _, item := range append(chain, sibling) {
			found := s.ByRef(item.Header.Ref())
			if item.Header.Seq < 42 {
				wantEqual(t, "a pruned block", found, nil)
				continue
			}
			wantEqual(t, "a held block", *found, *item.Header)
			wantHeld(t, s, item)
		}
		st.Must(t, s.Close())
		s = st.Open(t, disk)
	}
}

// BenchmarkIndex uses a store with a million small blocks, of one key and of many.
func BenchmarkIndex(b *testing.B) {
	const blocks = 1 << 20
	for _, keys := range []int{1, 1024} {
		path, each := b.TempDir(), blocks/keys
		items := make([]store.Item, blocks)
		for key := range keys {
			for i, item := range linked(ident.Key{byte(key), byte(key >> 8), 1}, each) {
				items[i*keys+key] = item
			}
		}
		s, began := openDir(b, path), time.Now()
		for i := 0; i < blocks; i += 256 {
			st.Must(b, errors.Join(s.SaveAll(items[i:i+256], time.Duration(i)*time.Millisecond)...))
		}
		saving := time.Since(began)
		st.Must(b, s.Close())
		b.Run(fmt.Sprint(keys, "/open"), func(b *testing.B) {
			var before, after runtime.MemStats
			s = nil
			runtime.GC()
			runtime.ReadMemStats(&before)
			for b.Loop() {
				s = openDir(b, path)
			}
			runtime.GC()
			runtime.ReadMemStats(&after)
			b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/blocks, "B/block")
			b.ReportMetric(float64(saving)/blocks, "ns/save")
		})
		for _, among := range []int{4096, blocks} {
			b.Run(fmt.Sprint(keys, "/lookup among the last ", among), func(b *testing.B) {
				for b.Loop() {
					h := items[blocks-1-rand.IntN(among)].Header
					if len(s.Headers(h.Producer, h.Seq)) != 1 || s.ByRef(h.Ref()) == nil {
						b.Fatal("a block is not found")
					}
				}
			})
		}
		b.Run(fmt.Sprint(keys, "/prune 30,000"), func(b *testing.B) {
			for now := st.Retention - blocks*time.Millisecond; b.Loop(); {
				if now += 30 * time.Second; now > st.Retention {
					b.Skip("no block is left: use -benchtime 20x")
				}
				st.Must(b, s.Prune(now))
			}
		})
	}
}
