package store

import (
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/blocklog"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

// Beyond its equal part a key holds at most 1/busyShare of the room. So up to that many keys can all fill their parts.
// A larger number keeps the parts of more keys, and makes one busy key among many need a larger disk.
const busyShare = 3

// closedKeys sums up the histories of the keys that are not producers any more. They hold their room until their blocks expire.
type closedKeys struct {
	holders int64 // how many have blocks
	bytes   int64
	late    int64 // of bytes, those that were saved after their keys' removals
}

// SetProducers says how many producers share the room, which they are, and which keys are retired.
// isProducer must be safe for concurrent use. Until it is called, the room is not divided.
func (s *Store) SetProducers(count int, isProducer func(ident.Key) bool, retired ...ident.Key) {
	isRetired := map[ident.Key]bool{}
	for _, key := range retired {
		isRetired[key] = true
	}
	s.update(func() {
		x := s.index
		s.space.producers, s.space.retired, x.isProducer = count, len(retired), isProducer
		x.listed = func(key ident.Key) bool { return isRetired[key] || isProducer(key) }
		for _, h := range x.inOrder {
			x.classify(h)
		}
	})
}

// classify notes in which list a history's key is.
func (x *index) classify(h *history) {
	if x.listed == nil {
		return
	}
	key := h.beforeBase.Producer
	x.recount(h, func() { h.closed = !x.isProducer(key) })
	if unlisted := !x.listed(key); unlisted != h.unlisted {
		h.unlisted, h.window = unlisted, 0
		x.touch(h)
	}
}

// recount makes a change to a history, and keeps x.closed true.
func (x *index) recount(h *history, change func()) {
	x.closed.add(h, -1)
	change()
	x.closed.add(h, 1)
}

func (c *closedKeys) add(h *history, sign int64) {
	if h.closed && h.bytes > 0 {
		c.holders, c.bytes, c.late = c.holders+sign, c.bytes+sign*h.bytes, c.late+sign*h.late
	}
}

// charge adds a block to the bytes of its history, or with a sign of -1 takes it off.
func (x *index) charge(h *history, e *entry, sign int64) {
	x.recount(h, func() {
		h.bytes += sign * blocklog.Footprint(e.Header)
		h.late += sign * x.lateBytes(h, e)
	})
	if e.Header.Seq >= h.above.seq {
		h.above.bytes += sign * blocklog.Footprint(e.Header)
	}
}

// lateBytes returns the room that a block takes if it was saved after its key's removal, and otherwise zero.
func (x *index) lateBytes(h *history, e *entry) int64 {
	if h.removal.Ceiling == 0 || e.Saved <= h.removal.Deadline-x.window {
		return 0
	}
	return blocklog.Footprint(e.Header)
}

// setRemoval takes a removal that is durable.
func (x *index) setRemoval(r Removal) {
	h := x.edit(r.Producer)
	old := h.removal
	if h.removal = r; r.Deadline == old.Deadline && r.Ceiling == old.Ceiling {
		return
	}
	x.recount(h, func() {
		h.late = 0
		for _, e := range h.entries {
			h.late += x.lateBytes(h, e)
		}
	})
}

// shareLeft returns how many more bytes a key may hold, if it had extra bytes more than it has and free bytes were left.
//
// The producers have equal parts of what the closed keys do not hold. A closed key has the part that it would have
// if all that hold blocks were still producers. What former keys add after their removals must also fit, all together,
// in the share of one more producer, so that their number gains them nothing.
func (p *space) shareLeft(h *history, extra, free int64) int64 {
	room, producers, closed := p.capacity(), int64(p.producers), p.index.closed
	// Beyond its part a key may hold as much as it leaves free, so that k busy keys leave a (k+1)th.
	left := func(held, part int64) int64 {
		held += extra
		return max(part-held, min(room/busyShare-held, (free-held)/2))
	}
	switch {
	case !h.closed && producers <= 1:
		return vfs.Unlimited
	case !h.closed:
		return left(h.bytes, (room-closed.bytes)/producers)
	case h.bytes == 0:
		closed.holders++
	}
	closed.holders = max(closed.holders, int64(p.retired)) // the history of each may still come
	part := room / (producers + closed.holders)
	// Other closed keys may hold more than their parts, which must not come out of the producers'.
	own := left(h.bytes, min(part, part*closed.holders-(closed.bytes-h.bytes)))
	if h.removal.Ceiling == 0 {
		return own
	}
	return min(own, left(closed.late, room/(producers+1)))
}

// sharer returns a producer's history for shareLeft, without making one.
func (x *index) sharer(producer ident.Key) *history {
	if h := x.histories[producer]; h != nil {
		return h
	}
	return &history{closed: x.isProducer != nil && !x.isProducer(producer)}
}
