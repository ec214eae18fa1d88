package daemon

import (
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

// Memory is what a node's Go runtime keeps within by default. With the program itself that is under 512 MB.
const Memory = 400 << 20

// The store's index earns room for garbage: pointerRoom times the bytes that the collector has to look into, up to
// roomForABlock for each held block. The runtime counts its own tables and half-used pages against that. Less saves memory and costs CPU.
const pointerRoom, roomForABlock = 1.6, 750

// A start looks at its memory every startWatchEvery. A block then takes about startBytesOfABlock, with the files that are being read.
const startWatchEvery, startBytesOfABlock = 50 * time.Millisecond, 1000

// gcPercent returns the collector's setting from before the first limit.
var gcPercent = sync.OnceValue(func() int64 {
	percent := debug.SetGCPercent(100)
	debug.SetGCPercent(percent)
	return int64(percent)
})

// limitMemory has the collector run early enough to keep the process within least bytes. Left alone, it lets garbage
// grow as large as what is in use. A node that needs more than that, as for blocks of 16 MiB, gets a quarter on
// top of its need, so that it does not collect all the time. With 0 it does nothing.
// The bytes in the pool of transactions get only an eighth on top for garbage.
//
// Unlike bodies, the part of the store's index that is not packed is all pointers, which each collection follows. So the room
// for garbage grows with it, or a block would cost more the more there are. See journal/collector-and-index.md.
func limitMemory(least, pool int64, blocks int) {
	if least == 0 {
		return
	}
	need := inUse()
	room := min(int64(blocks)*roomForABlock, int64(pointerRoom*float64(scanned())))
	debug.SetMemoryLimit(max(memoryLimit(least, need), need+room))
	if need > 0 && gcPercent() > 0 {
		debug.SetGCPercent(int(gcPercent() * (need - min(need, pool)*7/8) / need))
	}
}

// inUse returns the bytes that the last collection kept, with the stacks.
func inUse() int64 {
	used := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(used)
	return int64(used[0].Value.Uint64() + used[1].Value.Uint64())
}

// scanned returns the bytes of the heap that a collection looks into.
func scanned() uint64 {
	heap := []metrics.Sample{{Name: "/gc/scan/heap:bytes"}}
	metrics.Read(heap)
	return heap[0].Value.Uint64()
}

// limitMemoryOfStart has the limit follow a start that reads the store, until its result is called. An index that outgrows
// a fixed limit has the collector run all the time. No status counts the blocks yet, so their number is judged by the heap.
func limitMemoryOfStart(least int64) (started func()) {
	limitMemory(least, 0, 0)
	over := make(chan struct{})
	go func() {
		for {
			select {
			case <-over:
				return
			case <-time.After(startWatchEvery):
				limitMemory(least, 0, int(inUse()/startBytesOfABlock))
			}
		}
	}()
	return func() { over <- struct{}{} }
}

// memoryLimit returns the runtime's limit for need bytes in use. While those fit in least, garbage
// gets only an eighth beyond it, so that garbage alone never takes a node over 512 MB.
func memoryLimit(least, need int64) int64 {
	limit := max(least, need+need/4)
	if need <= least {
		return min(limit, least+least/8)
	}
	return limit
}
