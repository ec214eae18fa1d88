// Package clock gives the machines of one run a common time. Each machine measures the offset of its
// wall clock against a few reference machines, and all its processes add that offset.
package clock

import (
	"sync/atomic"
	"time"
)

// Clock reads the time since an instant that all machines were told. It is safe for concurrent use.
type Clock struct {
	zero   int64 // Unix nanoseconds
	wall   func() time.Time
	offset atomic.Int64
}

// New returns a clock that reads zero at the given instant, and has no offset yet.
func New(zero time.Time) *Clock { return &Clock{zero: zero.UnixNano(), wall: time.Now} }

// Now returns the corrected time. It steps, by little, when the offset changes.
func (c *Clock) Now() time.Duration { return c.local() + c.Offset() }

// Offset returns what is added to this machine's wall clock.
func (c *Clock) Offset() time.Duration { return time.Duration(c.offset.Load()) }

// SetOffset replaces the offset.
func (c *Clock) SetOffset(d time.Duration) { c.offset.Store(int64(d)) }

func (c *Clock) local() time.Duration { return time.Duration(c.wall().UnixNano() - c.zero) }
