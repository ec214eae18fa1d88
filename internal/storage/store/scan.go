package store

import (
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
)

const (
	// ScanEvery is the period of a Scanner's steps, each of which reads about scanBytes: 3 GB an hour.
	ScanEvery = 5 * time.Second
	scanBytes = 4 << 20
	// leastScanned is what a small block counts for, since each costs a read.
	leastScanned = 16 << 10
	// passEvery is the least time from one pass's beginning to the next, and before the first.
	passEvery = 10 * time.Minute
)

// Scanner reads every block in turn. One that has rotted is so set aside and fetched again while peers still have it.
type Scanner struct {
	store    *Store
	began    env.Time // the last pass
	ahead    []*history
	seq      uint64 // the next, in the first of those
	overdraw int64  // bytes that the last steps have read beyond their share
}

// ScannedWithin returns the most bytes of blocks that a Scanner begins to read within some time of its start.
func ScannedWithin(d time.Duration) int64 {
	if d < passEvery {
		return 0
	}
	return int64(1+(d-passEvery)/ScanEvery) * scanBytes
}

// NewScanner returns a Scanner, which is for one goroutine.
func (s *Store) NewScanner(now env.Time) *Scanner { return &Scanner{store: s, began: now} }

// Step checks the next blocks.
func (c *Scanner) Step(now env.Time) {
	if len(c.ahead) == 0 && now-c.began >= passEvery {
		c.began, c.ahead = now, c.store.all()
	}
	for c.overdraw = max(0, c.overdraw-scanBytes); c.overdraw < scanBytes && len(c.ahead) > 0; {
		for _, h := range c.next() {
			c.overdraw += max(int64(h.Size), leastScanned)
			_, _ = c.store.NewReader(h) // which sets it aside if it is damaged
		}
	}
}

// next returns the versions of the next number, or none at the end of a history.
func (c *Scanner) next() []*block.Header {
	c.store.mu.RLock()
	defer c.store.mu.RUnlock()
	h := c.ahead[0]
	e := h.entries.firstFrom(c.seq)
	if e == nil {
		c.ahead, c.seq = c.ahead[1:], 0
		return nil
	}
	c.seq = e.Header.Seq + 1
	return headersOf(h.versions(c.seq - 1))
}
