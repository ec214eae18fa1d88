package chain

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/core/env"
	"github.com/larkcast/larkcast/internal/proto/block"
)

// Verdict is the application's answer to something that a peer offers.
type Verdict uint8

// The verdicts.
const (
	Accept Verdict = iota
	Reject
	NotYet
)

const (
	// The application is asked about deferred headers again after reconsiderEvery, and reconsiderEach more
	// for each of them, which bounds its share of the event loop.
	reconsiderEvery, reconsiderEach = 20 * time.Millisecond, 50 * time.Microsecond
	// deferFor is how long a deferred header is kept that no peer claims.
	deferFor = 20 * time.Second
	// maxRejected is how many rejected headers of one producer the application is not asked about again.
	maxRejected = 64
)

type validation struct {
	// deferred wants collect holders like any other, but are neither relayed nor fetched.
	deferred []*want
	rejected rejections
	timer    *env.Timer
}

// validate asks the application about a genuine header that a peer has sent, whoever holds its key.
func (c *Chain) validate(l *log, h *block.Header) Verdict {
	if c.Validate == nil {
		return Accept
	}
	verdict := c.Validate(h)
	if verdict != Accept && verdict != NotYet {
		c.Env.Log.Warn("the application has rejected a block", "producer", h.Producer, "seq", h.Seq, "hash", h.Hash)
		l.rejected = env.AppendLatest(l.rejected, maxRejected, h.Ref())
		c.validation.rejected.add(l, h)
		return Reject
	}
	return verdict
}

// postpone has the application asked about a want again.
func (c *Chain) postpone(w *want) {
	c.Env.Count("blocks_deferred")
	c.validation.deferred = append(c.validation.deferred, w)
	c.validation.timer.Within(reconsiderEvery)
}

func (c *Chain) reconsider() {
	v := &c.validation
	v.deferred = slices.DeleteFunc(v.deferred, func(w *want) bool {
		if c.wants[w.Ref] != w {
			return true
		}
		switch verdict := c.validate(w.log, w.Header); {
		case verdict == Accept:
			w.deferred = false
			w.trace.Accept(c.Env.Now())
			c.fetcher.Add(&w.Target)
		case verdict == Reject:
			c.Env.Count("drop_block_rejected")
			c.unwant(w)
		case c.Env.Now()-w.noted > deferFor && !slices.ContainsFunc(w.log.claims, func(cl *claim) bool { return cl.Top >= w.Header.Seq }):
			c.Env.Count("drop_block_unclaimed")
			c.unwant(w)
		default:
			return false
		}
		return true
	})
	if len(v.deferred) > 0 {
		v.timer.Within(reconsiderEvery + time.Duration(len(v.deferred))*reconsiderEach)
	}
}
