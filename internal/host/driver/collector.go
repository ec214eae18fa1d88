package driver

import (
	"runtime"
	"runtime/metrics"
	"sync/atomic"
)

// dueShare is the part of the room for garbage after which a collection is due. The runtime starts one between 0.7 and 0.95.
const dueShare = 0.65

// collector keeps collections and work at low priority apart. A collection stops every thread twice, and all then wait
// for the last: with one of low priority at work, a node on a full machine stood still for up to a second. See journal/storm-host.md.
type collector struct{ running atomic.Bool }

// atWork reports whether a collection is under way. It starts one that is due, before the runtime would at a worse time.
// Only one goroutine may call it.
func (c *collector) atWork() bool {
	if c.running.Load() {
		return true
	}
	if !collectionDue() {
		return false
	}
	c.running.Store(true)
	go func() {
		runtime.GC()
		c.running.Store(false)
	}()
	return true
}

func collectionDue() bool {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	metrics.Read(heap)
	live, used, goal := float64(heap[0].Value.Uint64()), float64(heap[1].Value.Uint64()), float64(heap[2].Value.Uint64())
	return used-live > dueShare*(goal-live)
}
