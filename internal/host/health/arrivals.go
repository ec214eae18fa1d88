package health

import (
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// MaxArrivals is how many blocks' arrivals are remembered.
const MaxArrivals = 8192

// Arrivals remembers when the latest blocks from other nodes came. It is safe for concurrent use.
//
// A reader can find a block on the disk before the event loop hears that it is saved, and must not wait for that.
// So a block is entered before it is written, and its arrival is fixed by whichever of the two sees it first.
type Arrivals struct {
	mu      sync.Mutex
	byBlock map[blockName]arrival
	order   []blockName // oldest first
}

type blockName struct {
	producer ident.Key
	seq      uint64
	hash     ident.Hash
}

// Either time is zero while it is unknown.
type arrival struct{ published, saved time.Time }

// Saving enters a block that is about to be written. Its age counts only if it is live.
func (a *Arrivals) Saving(h *block.Header, age time.Duration, live bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	name := blockName{h.Producer, h.Seq, h.Hash}
	entry, known := a.byBlock[name]
	if !entry.saved.IsZero() {
		return // the same block under another header
	}
	if live {
		entry.published = time.Now().Add(-age)
	}
	if a.byBlock == nil {
		a.byBlock = map[blockName]arrival{}
	}
	if a.byBlock[name] = entry; !known {
		a.order = append(a.order, name)
	}
	if len(a.order) > MaxArrivals {
		delete(a.byBlock, a.order[0])
		a.order = a.order[1:]
	}
}

// Saved returns when a block that is on the disk came there, and how long after its publish call. Each is zero if it is unknown.
func (a *Arrivals) Saved(h *block.Header) (at time.Time, latency time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	name := blockName{h.Producer, h.Seq, h.Hash}
	entry, known := a.byBlock[name]
	if !known {
		return time.Time{}, 0
	}
	if entry.saved.IsZero() {
		entry.saved = time.Now()
		a.byBlock[name] = entry
	}
	if !entry.published.IsZero() {
		latency = max(entry.saved.Sub(entry.published).Round(time.Microsecond), time.Microsecond)
	}
	return entry.saved.UTC().Truncate(time.Microsecond), latency
}
