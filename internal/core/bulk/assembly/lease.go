package assembly

import (
	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/shred"
)

// The memory of a block goes to a later one when nobody holds its assembly any more.
//
// Invariant: whoever keeps the bytes of a shred or of the body beyond the call at hand holds the assembly. That
// includes whoever has a message in the uplink's queue. A Release that is left out only leaves the memory to the collector.

// lease counts those who use some memory.
type lease struct {
	holders int
	end     func() // gives the body back; set when the buffer is recycled
}

// drop takes one holder off, and reports whether it was the last.
func (l *lease) drop() bool {
	if l.holders <= 0 {
		panic("an assembly was released more often than it was held")
	}
	l.holders--
	return l.holders == 0
}

// Hold keeps the assembly's bytes valid until the matching Release. Whoever made the assembly holds it from
// the start. Hold returns false if the bytes are gone already.
func (a *Assembly) Hold() bool {
	if a.state == Released {
		return false
	}
	a.lease.holders++
	return true
}

// Release undoes a Hold. Only a Complete block gives its memory back, since a job may be working on any other.
func (a *Assembly) Release() {
	if !a.lease.drop() || a.state != Complete {
		return
	}
	a.state, a.body = Released, nil
	for _, s := range a.stripes {
		if s != nil {
			s.Have = 0
		}
	}
	if a.config.Buffer != nil {
		a.bodyLease.end = a.config.Buffer.Recycle()
		a.config.Buffer = nil
	}
	if a.bodyLease != nil && a.bodyLease.drop() {
		a.bodyLease.end()
	}
}

// Trim trades the caller's hold on a Complete block for a hold on a copy without the parity and the proofs that came with it.
func (a *Assembly) Trim() *Assembly {
	if a.config.Buffer == nil {
		return a
	}
	trimmed := Of(a.Header, a.body)
	trimmed.bodyLease = a.bodyLease
	a.bodyLease.holders++
	a.Release()
	return trimmed
}

// Emptied returns a Passing assembly of the same block, with an unused buffer and none of this one's memory.
func (a *Assembly) Emptied(e *env.Env, buffer shred.Buffer) *Assembly {
	buffer.Rebuild(nil, nil) // after which it takes no memory for a body
	empty := New(a.Header, Config{Env: e, Buffer: buffer, Added: func(*peer.Peer, int) {}})
	empty.state, empty.Ambiguous = Passing, a.Ambiguous
	return empty
}
