package vfs

import (
	"os"
	"sync"
	"time"
)

// What was synced leaves the page cache once it is cacheTime old, as later writes need room. By then it has been read or
// will not be soon. A write so takes over its pages, where it would else evict the application's, or fault in
// fresh ones: in a virtual machine that can take ten times as long.
const (
	cacheTime = 2 * time.Second
	// cacheStep is the least that is worth a call.
	cacheStep = 1 << 20
	// maxCached bounds the parts that are remembered. Older ones are left to the kernel.
	maxCached = 4096
)

// cache is the synced parts of a directory's files that may be in the page cache, oldest first.
type cache struct {
	mu    sync.Mutex
	parts []cached
	owed  int64 // bytes that were written since room was last made
}

type cached struct {
	path     string
	from, to int64
	synced   time.Time
}

func (c *cache) add(path string, from, to int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.parts = append(c.parts[max(0, len(c.parts)+1-maxCached):], cached{path, from, to, time.Now()})
}

// makeRoom comes before a write. It frees twice as much, so that a backlog goes too, but no more: a
// virtual machine gives the pages that stay free back to its host.
func (c *cache) makeRoom(bytes int) {
	for _, part := range c.due(bytes) {
		if f, err := os.Open(part.path); err == nil { // else it has been pruned
			uncache(f, part.from, part.to)
			_ = f.Close() // nothing was written through it
		}
	}
}

func (c *cache) due(bytes int) (parts []cached) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.owed += int64(bytes); c.owed < cacheStep {
		return nil
	}
	left := 2 * c.owed
	for c.owed = 0; left > 0 && len(c.parts) > 0 && time.Since(c.parts[0].synced) > cacheTime; {
		part := c.parts[0]
		part.to = min(part.to, part.from+left)
		if c.parts[0].from = part.to; part.to == c.parts[0].to {
			c.parts = c.parts[1:]
		}
		parts, left = append(parts, part), left-(part.to-part.from)
	}
	return parts
}
