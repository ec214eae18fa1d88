package stream

import (
	"sync"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// maxWaits bounds Waits. Forgetting a wait only makes it longer.
const maxWaits = 4096

// Waits is since when a node's streams have waited for blocks. With it a stream goes on with the wait of an earlier
// one, so the wait also ends for an application that never keeps a stream open for long.
// The zero value is ready, and is safe for concurrent use.
type Waits struct {
	mu    sync.Mutex
	since map[number]time.Time
}

type number struct {
	producer ident.Key
	seq      uint64
}

// before returns how long a block had been waited for when a stream was opened, and notes that this stream waits for it.
func (w *Waits) before(n number, opened time.Time) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	since, found := w.since[n]
	if found {
		return max(0, opened.Sub(since))
	}
	if w.since == nil || len(w.since) == maxWaits {
		w.since = map[number]time.Time{}
	}
	w.since[n] = opened
	return 0
}

// ShareWaits has a stream, which was opened at some time, count the waits of earlier ones towards its Patience.
func (f *Follower) ShareWaits(waits *Waits, opened time.Time) {
	f.waited = func(n number) time.Duration { return waits.before(n, opened) }
}
