package daemon

import (
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

// Memory is what a node's Go runtime keeps within by default. With the program itself that is under 512 MB.
const Memory = 400 << 20

// roomForABlock is the least room for garbage that each held block earns. The store's index takes two thirds of that for it,
// and the runtime counts its own tables and half-used pages against the limit. Less saves memory and costs CPU.
const roomForABlock = 750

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
// Unlike bodies, the index of the held blocks is all pointers, which each collection follows. So the room for garbage
// grows with it, or a block would cost more the more there are. See journal/collector-and-index.md.
func limitMemory(least, pool int64, blocks int) {
	if least == 0 {
		return
	}
	used := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(used)
	need := int64(used[0].Value.Uint64() + used[1].Value.Uint64())
	debug.SetMemoryLimit(max(memoryLimit(least, need), need+int64(blocks)*roomForABlock))
	if need > 0 && gcPercent() > 0 {
		debug.SetGCPercent(int(gcPercent() * (need - min(need, pool)*7/8) / need))
	}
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
