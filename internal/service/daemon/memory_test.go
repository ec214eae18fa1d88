package daemon

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheLimitOnMemoryRisesOnlyWithWhatIsInUse(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	const least = 64 << 20
	limit := func() int64 {
		runtime.GC()
		limitMemory(least, 0, 0)
		return debug.SetMemoryLimit(-1)
	}
	held := make([]byte, 2*least)
	if got := limit(); got < 2*least*5/4 || got > 3*least {
		t.Errorf("with twice the limit in use, it is %d MiB", got>>20)
	}
	runtime.KeepAlive(held)
	if got := limit(); got != least {
		t.Errorf("with little in use, it is %d MiB", got>>20)
	}
}

func TestMemoryLimitFollowsAStart(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	defer debug.FreeOSMemory() // which would count against the next test's limit
	const least = 64 << 20
	synctest.Test(t, func(t *testing.T) {
		defer limitMemoryOfStart(least)()
		index := make([]*byte, 2*least/8)
		runtime.GC()
		time.Sleep(2 * startWatchEvery)
		if limit := debug.SetMemoryLimit(-1); limit < 3*least {
			t.Errorf("with %d MiB in use, the limit is %d MiB", 2*least>>20, limit>>20)
		}
		runtime.KeepAlive(index)
	})
}

func TestGarbageAloneTakesNoNodeOverItsStatedMemory(t *testing.T) {
	const stated, program = 512_000_000, 30_000_000
	for need := int64(0); need <= Memory; need += 1 << 20 {
		if limit := memoryLimit(Memory, need); limit+program > stated || limit < need+need/8 {
			t.Fatalf("with %d MiB in use, the limit is %d MiB", need>>20, limit>>20)
		}
	}
}

func TestAPackedIndexEarnsLittleRoomForGarbage(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	defer debug.FreeOSMemory()
	const least = 64 << 20
	index := make([]byte, 2*least)
	runtime.GC()
	if limitMemory(least, 0, len(index)/280); debug.SetMemoryLimit(-1) > 3*least {
		t.Errorf("with %d MiB in use, the limit is %d MiB", len(index)>>20, debug.SetMemoryLimit(-1)>>20)
	}
	runtime.KeepAlive(index)
}

// Each collection follows all loose entries of the index, so a block costs the same only while the garbage between two grows with it.
func TestTheRoomForGarbageGrowsWithTheIndex(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	const least, step = 64 << 20, 100_000
	var index []*[480 / 8]*byte
	for range 3 {
		for range step {
			index = append(index, new([480 / 8]*byte))
		}
		runtime.GC()
		limitMemory(least, 0, len(index))
		heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}}
		metrics.Read(heap)
		if live, goal := heap[0].Value.Uint64(), heap[1].Value.Uint64(); goal < live+uint64(len(index))*480*3/4 {
			t.Errorf("%d blocks take %d MiB, and the heap may grow only to %d", len(index), live>>20, goal>>20)
		}
	}
	runtime.KeepAlive(index)
}

func TestAPoolDoesNotDrawItsOwnSizeInGarbage(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	const size = 128 << 20
	pool := make([]byte, size)
	runtime.GC()
	limitMemory(Memory, size, 0)
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	metrics.Read(heap)
	if live, goal := heap[0].Value.Uint64(), heap[1].Value.Uint64(); goal > 2*(live-size)+size*5/4 {
		t.Errorf("with %d MiB in use, the heap may grow to %d", live>>20, goal>>20)
	}
	runtime.KeepAlive(pool)
	if limitMemory(Memory, 0, 0); debug.SetGCPercent(100) != 100 {
		t.Error("the collector stays eager after the pool has emptied")
	}
}
