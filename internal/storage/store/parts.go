package store

import (
	"slices"

	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/blocklog"
	"github.com/larkcast/larkcast/internal/storage/vfs"
)

// The room is divided as blocks are admitted. A key is closed once it is no producer. A block is late if its key
// may have made it after its removal. The store is short if under an eighth of the room is free. Whatever the lists become:
//
//  1. No block is dropped to make room.
//  2. A producer gets whatever is free of its equal part. That is a part of what closed keys leave, their late blocks not counted.
//  3. A key keeps the part that it had when it saved a block, unless so many are listed beside it that this is over
//     an equal part of the whole room. It may fill that part, as a closed key too, until the store is short.
//  4. Any key may hold an eighth of the room until the store is short.
//  5. Late blocks are the exception to 3 and 4: all together they take at most an eighth of the room.
//  6. Of several producers none gets more than an equal part of the whole room, or else a third.
//  7. A key that goes beyond its equal part leaves free an eighth of the room, or as much as it holds.
//
// Only a block that fills a hole, or that is published here above one, goes further: see leeway and discount.

const (
	// Beyond its part a key holds at most 1/busyShare of the room. So up to that many keys can all fill their parts.
	// A larger number keeps the parts of more keys, and makes one busy key among many need a larger disk.
	busyShare = 3
	// wholeRoom is the unit of the parts that keys keep, which so follow the disk's size. Each number below minSegments divides it.
	wholeRoom = 420
)

// closedKeys sums up the histories of the keys that are not producers any more. They hold their room until their blocks expire.
type closedKeys struct {
	holders int64 // how many have blocks
	bytes   int64
	late    int64 // of bytes
}

// keptPart is the part that a key keeps, of wholeRoom.
type keptPart struct {
	Producer ident.Key `json:"producer"`
	Part     int64     `json:"part"`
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
		s.space.producers, x.isProducer = int64(count), isProducer
		x.listed = func(key ident.Key) bool { return isRetired[key] || isProducer(key) }
		for _, h := range x.inOrder {
			x.classify(h)
			if most := wholeRoom / max(1, s.space.producers); !h.closed && h.part > most {
				x.setPart(h, most)
			}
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

func (x *index) setPart(h *history, part int64) {
	h.part, x.unwrittenParts = part, append(x.unwrittenParts, keptPart{h.beforeBase.Producer, part})
}

// keepPart follows the save of a block. An eighth of the room is any key's, so only larger parts are kept.
func (p *space) keepPart(h *history) {
	if h.closed || p.producers == 0 {
		return
	}
	part := (wholeRoom - p.index.closed.early()*wholeRoom/max(1, p.capacity())) / p.producers
	if part > max(h.part, wholeRoom/minSegments) {
		p.index.setPart(h, part)
	}
}

// partsUnwritten reports whether the journal lacks the part of a key that holds some bytes. The lists may be others at the next start.
func (s *Store) partsUnwritten(bytes int64) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.ContainsFunc(s.index.unwrittenParts, func(p keptPart) bool { return s.index.of(p.Producer).bytes >= bytes })
}

func (c *closedKeys) early() int64 { return c.bytes - c.late }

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
	bytes := sign * blocklog.Footprint(e.Header)
	x.recount(h, func() {
		if h.bytes += bytes; e.late {
			h.late += bytes
		}
	})
	if e.Header.Seq >= h.above.seq {
		h.above.bytes += bytes
	}
}

// isLate reports whether a block may have been made after its key's removal. Its age is a peer's word, so that alone does not clear it.
func (x *index) isLate(h *history, r *blocklog.Record) bool {
	noticed := h.removal.Deadline - x.window + h.removal.Unnoticed
	return h.removal.Ceiling > 0 && r.Saved > noticed && (h.addsToHistory(r.Header) || r.Saved-r.Age-r.Downtime > noticed)
}

// addsToHistory reports whether a block lies beyond what its key had made before its removal, or is a further version.
func (h *history) addsToHistory(header *block.Header) bool {
	if h.removal.Ceiling == 0 {
		return false
	}
	versions := h.versions(header.Seq)
	return header.Seq > h.removal.Made || len(versions) > 0 && !versions[0].Header.SameBlock(header)
}

// setRemoval takes a removal that is durable.
func (x *index) setRemoval(r Removal) {
	h := x.edit(r.Producer)
	old := h.removal
	if h.removal = r; r.Deadline == old.Deadline && r.Made == old.Made && r.Ceiling == old.Ceiling {
		return
	}
	x.recount(h, func() {
		h.late = 0
		for _, e := range h.entries {
			if e.late = x.isLate(h, &e.Record); e.late {
				h.late += blocklog.Footprint(e.Header)
			}
		}
	})
}

// poolLeft returns how many more bytes late blocks may take. All closed keys share them, so that their number gains them nothing.
func (p *space) poolLeft() int64 { return p.capacity()/minSegments - p.index.closed.late }

// shareLeft returns how many more bytes a key may hold, if it had extra bytes more than it has and free bytes were left.
func (p *space) shareLeft(h *history, extra, free int64) int64 {
	room, closed, held := p.capacity(), p.index.closed, h.bytes+extra
	// Beyond its part a key may hold as much as it leaves free, so that k busy keys leave a (k+1)th.
	busy := min(room/busyShare-held, (free-held)/2)
	kept := func(free int64) int64 { return min(room/wholeRoom*h.part-held, free-room/minSegments) }
	switch {
	case !h.closed && p.producers <= 1:
		return vfs.Unlimited
	case !h.closed:
		return max((room-closed.early())/p.producers-held, busy, kept(free+closed.late))
	case h.bytes == 0:
		closed.holders++
	}
	// The node may never have listed this key. It has the part that it would have if all that hold blocks were
	// producers, while those stay within their parts together. Even busy ones leave the producers one such part.
	part, all := room/(p.producers+closed.holders), closed.bytes+extra
	return max(min(part-held, part*closed.holders-all), min(busy, max(room-part-all, room/minSegments-held)), kept(free))
}

// sharer returns a producer's history for shareLeft, without making one.
func (x *index) sharer(producer ident.Key) *history {
	if h := x.histories[producer]; h != nil {
		return h
	}
	return &history{closed: x.isProducer != nil && !x.isProducer(producer)}
}
