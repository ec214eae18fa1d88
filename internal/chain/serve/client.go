package serve

import (
	"time"

	"github.com/larkcast/larkcast/internal/block"
	"github.com/larkcast/larkcast/internal/env"
)

const (
	// A peer gets one block this many times over, plus spareChunks, within quotaTime. It is enough
	// for heavy loss and for one retry after a wrong hash.
	quotaCopies = 3
	spareChunks = 64
	quotaTime   = 30 * time.Second
	quotaBlocks = 16
)

// client is what is kept about a peer that pulls.
type client struct {
	rate, credit env.Bucket
	barredUntil  env.Time
	wantingUntil env.Time
	quotas       []quota // oldest first
}

// wanting reports whether the ration has lately refused the peer. It is safe on a nil client.
func (c *client) wanting(now env.Time) bool { return c != nil && now < c.wantingUntil }

type quota struct {
	ref    block.Ref
	chunks int
	since  env.Time
}

func (c *client) quota(now env.Time, ref block.Ref) *quota {
	for i := range c.quotas {
		if q := &c.quotas[i]; q.ref == ref && now-q.since < quotaTime {
			return q
		}
	}
	return nil
}

func (c *client) mayHave(now env.Time, ref block.Ref, chunks, data int) bool {
	if q := c.quota(now, ref); q != nil {
		chunks += q.chunks
	}
	return chunks <= quotaCopies*data+spareChunks
}

// served is safe on a nil client, which is one that was forgotten during a read.
func (c *client) served(now env.Time, ref block.Ref, chunks int) {
	if c == nil {
		return
	}
	if q := c.quota(now, ref); q != nil {
		q.chunks += chunks
		return
	}
	c.quotas = env.AppendLatest(c.quotas, quotaBlocks, quota{ref, chunks, now})
}
