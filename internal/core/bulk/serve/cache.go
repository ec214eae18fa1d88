package serve

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/bulk/assembly"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/shred"
)

const (
	// Recent blocks and those that were read whole each have this much room, so that neither evicts the
	// other. Others are served by their indexes.
	cacheBytes  = block.MaxSize
	cacheBlocks = 256
	// keepRecent outlasts the time in which a block is pulled as live.
	keepRecent = 12 * time.Second
	// keepParity lets those who were offered a parity stripe fetch it.
	keepParity = time.Second / 2
	keepRead   = 2 * time.Second

	// maxReadBytes bounds the reads under way. A block counts as at least 1/cacheBlocks of it.
	maxReadBytes = 2 * cacheBytes
)

type cache struct {
	recent, read lru
	reading      map[block.Ref][]func(*assembly.Assembly)
	readingBytes int
	indexes      indexes
	// excerpting has the blocks of which stripes are being read, and the grants that wait for the next read.
	excerpting map[block.Ref][]*grant
}

func newCache() cache {
	return cache{
		reading: map[block.Ref][]func(*assembly.Assembly){}, excerpting: map[block.Ref][]*grant{},
		indexes: indexes{byRef: map[block.Ref]*shred.Index{}},
	}
}

func (c *cache) expire(now env.Time) {
	c.recent.expire(now - keepRecent)
	c.read.expire(now - keepRead)
	for i, b := range c.recent.blocks {
		if now-b.used > keepParity {
			c.recent.blocks[i].parts = b.parts.Trim()
		}
	}
}

type cached struct {
	ref   block.Ref
	parts *assembly.Assembly
	used  env.Time
}

// lru holds the assemblies of blocks, least recently put first.
type lru struct {
	blocks []cached
	bytes  int
}

func (s *lru) index(ref block.Ref) int {
	return slices.IndexFunc(s.blocks, func(c cached) bool { return c.ref == ref })
}

func (s *lru) get(ref block.Ref) *assembly.Assembly {
	if i := s.index(ref); i >= 0 {
		return s.blocks[i].parts
	}
	return nil
}

func (s *lru) put(now env.Time, parts *assembly.Assembly) {
	parts.Hold()
	if i := s.index(parts.Ref); i >= 0 {
		s.remove(i)
	}
	for len(s.blocks) > 0 && (s.bytes+parts.Layout.Size > cacheBytes || len(s.blocks) >= cacheBlocks) {
		s.remove(0)
	}
	s.blocks, s.bytes = append(s.blocks, cached{parts.Ref, parts, now}), s.bytes+parts.Layout.Size
}

func (s *lru) remove(i int) {
	s.bytes -= s.blocks[i].parts.Layout.Size
	s.blocks[i].parts.Release()
	s.blocks = slices.Delete(s.blocks, i, i+1)
}

func (s *lru) expire(before env.Time) {
	for len(s.blocks) > 0 && s.blocks[0].used < before {
		s.remove(0)
	}
}

// WithBody calls use with a saved block's body: at once if it is in memory, else after a read, with
// nil if that failed. It returns false, and never calls use, if too many reads are under way.
// The bytes are valid only until use returns.
func (s *Server) WithBody(h *block.Header, ref block.Ref, use func(body []byte)) bool {
	if parts, _ := s.inMemory(ref); parts != nil && parts.State() == assembly.Complete {
		use(parts.Body())
		return true
	}
	return s.withParts(h, ref, func(parts *assembly.Assembly) {
		if parts == nil {
			use(nil)
		} else {
			use(parts.Body())
		}
	})
}

// withParts reads a saved block and computes its proofs, once for all who ask meanwhile.
func (s *Server) withParts(h *block.Header, ref block.Ref, use func(*assembly.Assembly)) bool {
	c, size := &s.cache, max(int(h.Size), maxReadBytes/cacheBlocks)
	waiting, started := c.reading[ref]
	if len(waiting) >= cacheBlocks || !started && c.readingBytes+size > maxReadBytes {
		s.Env.Count("drop_read_queue_full")
		return false
	}
	if c.reading[ref] = append(waiting, use); started {
		return true
	}
	c.readingBytes += size
	var body *shred.Body
	s.Env.Start(env.Job{
		Work: env.Read, Units: int(h.Size),
		Run: func() {
			if bytes, err := s.Store.Read(h); err == nil {
				body = s.Suite.Open(h, bytes)
			}
		},
		Done: func() {
			var parts *assembly.Assembly
			if body == nil {
				s.Env.Count("drop_read_failed")
			} else {
				parts = assembly.Of(h, body)
				c.read.put(s.Env.Now(), parts)
				c.indexes.put(parts)
			}
			waiting := c.reading[ref]
			delete(c.reading, ref)
			c.readingBytes -= size
			for _, use := range waiting {
				use(parts)
			}
		},
	})
	return true
}
