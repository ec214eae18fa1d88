package txpool

import (
	"runtime"
	"slices"
	"testing"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

func id(n int) ident.Hash { return ident.Hash{byte(n), byte(n >> 8), byte(n >> 16)} }

func TestUsedTransactionsGoFirstAndOnlyOthersCountAsDropped(t *testing.T) {
	p := New(3 * (1 + Overhead))
	want := func(dropped uint64, held ...byte) {
		t.Helper()
		var got []byte
		for id := range p.IDs() {
			got = append(got, id[0])
		}
		if slices.Sort(got); !slices.Equal(got, held) || p.Status().Dropped != dropped {
			t.Fatalf("it holds %v, with %+v: want %v, and %d dropped", got, p.Status(), held, dropped)
		}
	}
	for n := range 3 {
		p.Put(id(n), []byte{1})
	}
	p.Get(id(1))
	p.Put(id(3), []byte{1})
	want(0, 0, 2, 3)
	p.Put(id(4), []byte{1})
	want(1, 2, 3, 4)
	p.Put(id(2), []byte{1})
	p.Put(id(5), []byte{1})
	want(2, 2, 4, 5)
}

func TestOnlyTheApplicationReplacesBytes(t *testing.T) {
	p, given := New(1<<20), []byte("right")
	p.PutIfAbsent(id(1), []byte("early"))
	p.Put(id(1), given)
	p.PutIfAbsent(id(1), []byte("late"))
	clear(given)
	if got := p.Get(id(1)); string(got) != "right" || p.Status().Bytes != 5+Overhead {
		t.Errorf("it holds %q, with %+v", got, p.Status())
	}
}

func TestUsedTransactionsDoNotFillALargePool(t *testing.T) {
	p := New(1 << 30)
	for n := range 20 {
		p.Put(id(n), make([]byte, 1<<20))
		p.Get(id(n))
	}
	if s := p.Status(); s.Bytes > maxUsed || s.Dropped > 0 || p.Get(id(19)) == nil {
		t.Errorf("%+v", s)
	}
}

func TestTheLimitHoldsForRealMemory(t *testing.T) {
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	for _, size := range []int{1, 250, 1025} {
		const limit = 8 << 20
		before, p, data := heap(), New(limit), make([]byte, size)
		for n := range 200_000 {
			p.Put(id(n), data)
		}
		taken := heap() - before
		if t.Log(size, taken, p.Status()); taken > limit*6/5 {
			t.Errorf("transactions of %d bytes take %d in a pool of %d", size, taken, limit)
		}
	}
}
