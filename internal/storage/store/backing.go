package store

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/storage/blocklog"
)

// A share goes by this node's lists of today. A block that other nodes took under other lists may lie beyond it.
// So for the numbers that peers hold, a key gets more:
//
//  1. The part that it takes on most peers, if they have no more room than this store.
//  2. The part that it takes on one such peer, until the store is short.
//  3. Whatever the peers' room, its blocks from before a change of the list, if they all fit without making the store short.
//
// The last two take no late block that cannot have been confirmed, and end at the key's share, or its part under a recent list.
// The node may have missed a list, so that bounds a closed key's earlier blocks only if it has seen the key outgrow its share.

const (
	// WholeRoom is the unit of the parts that peers tell. Halves, thirds and eighths are exact in it.
	WholeRoom = 240
	// Rooms count as the same if they differ by 1/alikeWithin. Disks of one size do, by their other files.
	alikeWithin = 32
	// maxTenures bounds the record of recent lists.
	maxTenures = 256
)

// Holding says that peers hold a key's blocks through a number, in so many parts of WholeRoom.
type Holding struct {
	Through uint64
	Part    uint8
}

// Backing is what most peers hold of a key, and what one does. Only peers with no more room count for those.
type Backing struct {
	Most, One Holding
	// Confirmable is the number through which a closed key's blocks may have been confirmed.
	Confirmable uint64
	End         uint64 // of the blocks that are Owed, by peers with any room
	// The blocks after one number and through another take so many bytes, by their headers.
	After, Measured uint64
	Bytes           int64
}

// tenure is a key's time in a list so short that its equal part was over an eighth of the room.
// With an Among of zero, it is instead a moment at which the key outgrew its share.
type tenure struct {
	Producer ident.Key `json:"producer"`
	Among    int64     `json:"among"` // so many producers
	// Ended is the store's clock when the key left or the list grew, or zero.
	Ended time.Duration `json:"ended_ns,omitempty"`
}

// Part returns how much of WholeRoom a key's blocks take, rounded up, or zero if that is less than one part.
func (s *Store) Part(producer ident.Key) uint8 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	held, unit := s.index.of(producer).bytes, s.space.unit()
	if held < unit {
		return 0
	}
	return uint8(min((held+unit-1)/unit, WholeRoom))
}

// RoomKiB returns the room for blocks.
func (s *Store) RoomKiB() uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return uint64(s.space.capacity() >> 10)
}

// Matches reports whether the store has about as much room as a peer, or more.
func (s *Store) Matches(roomKiB uint64) bool {
	own := s.RoomKiB()
	return roomKiB <= own+own/alikeWithin
}

func (p *space) unit() int64 { return p.capacity()/WholeRoom + 1 }

// SetBacking takes what peers hold of a key.
func (s *Store) SetBacking(producer ident.Key, b Backing) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.space.backing == nil {
		s.space.backing = map[ident.Key]Backing{}
	}
	s.space.backing[producer] = b
}

// NoteList records who the producers are from now on. The next write of the heads, or else Prune, makes that durable.
func (s *Store) NoteList(producers []ident.Key, now env.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	clock, count := max(1, s.epoch+now), int64(len(producers))
	var next []tenure
	for _, t := range s.space.tenures {
		if t.Ended == 0 && (count > t.Among || !slices.Contains(producers, t.Producer)) {
			t.Ended = clock
		}
		if t.Ended != 0 && clock-t.Ended < s.index.retention {
			next = env.AppendLatest(next, maxTenures, t)
		}
	}
	if count < minSegments {
		for _, key := range producers {
			next = append(next, tenure{Producer: key, Among: count})
		}
	}
	s.space.tenures = next
}

// NoteOutgrown records that a producer has just published beyond its share. It becomes durable as NoteList does.
func (s *Store) NoteOutgrown(producer ident.Key, now env.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.space.outgrew(producer) {
		s.space.tenures = slices.DeleteFunc(slices.Clone(s.space.tenures), func(t tenure) bool { return t.Producer == producer && t.Among == 0 })
		s.space.tenures = append(s.space.tenures, tenure{Producer: producer, Ended: max(1, s.epoch+now)})
	}
}

func (p *space) outgrew(producer ident.Key) bool {
	return p.lately(producer, func(t tenure) bool { return t.Among == 0 })
}

// lately reports whether a key has a tenure that matches, and that has ended within the retention.
func (p *space) lately(producer ident.Key, match func(tenure) bool) bool {
	return slices.ContainsFunc(p.tenures, func(t tenure) bool {
		return t.Producer == producer && t.Ended != 0 && p.index.clock-t.Ended < p.index.retention && match(t)
	})
}

// MayOutgrow reports whether a change of producers can have left a key with more blocks than its share takes, and it is far enough on for that to matter.
func (s *Store) MayOutgrow(producer ident.Key) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	h := s.index.of(producer)
	return (h.greedy || h.bytes >= s.space.unit()) && (h.closed || s.space.lately(producer, func(t tenure) bool { return t.Among > 0 }))
}

// Owed reports whether a block is one of those for which peers with any room can raise a key's share.
func (s *Store) Owed(header *block.Header, published env.Time) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.space.owed(s.index.sharer(header.Producer), header, s.epoch+published)
}

func (p *space) owed(h *history, header *block.Header, published time.Duration) bool {
	if h.closed {
		return header.Seq <= p.backing[header.Producer].Confirmable || !p.index.isLate(h, header, published, env.Never)
	}
	return p.lately(header.Producer, func(t tenure) bool { return t.Among > 0 && published <= t.Ended })
}

// NoteCutOff records whether the node may be cut off from most of the network. It becomes durable as NoteList does.
func (s *Store) NoteCutOff(cutOff bool, now env.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if cutOff {
		s.space.cutOffUntil = env.Never
	} else if s.space.cutOffUntil == env.Never {
		s.space.cutOffUntil = max(1, s.epoch+now)
	}
}

// SavedWhileListed returns the number through which a removed key's blocks were saved before the node learned of the
// removal, and through which of those before its last partition ended.
func (s *Store) SavedWhileListed(producer ident.Key) (all, cutOff uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.index.of(producer)
	if !h.hasLeft() || h.entries.empty() {
		return 0, 0
	}
	noticed := h.departure.Left
	return h.whileListed.at(h, noticed), h.whileCutOff.at(h, min(noticed, s.space.cutOffUntil))
}

// watermark is the highest number of a history that was saved by a past time.
type watermark struct {
	clock time.Duration
	seq   uint64
}

// at walks the history only if the time differs from the last one.
func (w *watermark) at(h *history, clock time.Duration) uint64 {
	if w.clock != clock {
		*w = watermark{clock, h.entries.highestSavedBy(clock)}
	}
	return w.seq
}

func (s *Store) notesUnwritten() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return !slices.Equal(s.space.tenures, s.writtenTenures) || s.space.cutOffUntil != s.writtenCutOff || s.index.departures.unwritten.len() > 0 ||
		!slices.Equal(s.missingParents, s.writtenParents)
}

// backed reports whether a block is taken whatever its key's share. With it the key would hold so many bytes, and leave so many free.
func (p *space) backed(h *history, header *block.Header, published time.Duration, held, free int64) bool {
	room, b := p.capacity(), p.backing[header.Producer]
	unit := p.unit()
	if !h.hasOther(header) { // with further versions, a key could make nodes raise each other's parts in turn
		unit += unit / alikeWithin
	}
	covers := func(by Holding) bool { return header.Seq <= by.Through && held <= unit*int64(by.Part) }
	if covers(b.Most) {
		return true
	}
	owed := p.owed(h, header, published)
	if free < room/minSegments || h.closed && !owed {
		return false
	}
	retired := h.closed && !h.unlisted
	witnessed := covers(b.One) && (!retired || !h.hasOther(header))
	// A part of a history that can never be finished would only take the producers' room.
	waiting := held - h.bytes - blocklog.Footprint(header)
	fits := owed && header.Seq <= b.End && !h.hasOther(header) && h.bytesLacking(header, b) <= float64(free+waiting-room/minSegments)
	switch {
	case !witnessed && !fits:
		return false
	case p.shareLeft(h, held-h.bytes, free) >= 0:
		return true
	case h.closed && !p.index.isLate(h, header, published, env.Never) && !p.outgrew(header.Producer):
		return true
	}
	return p.lately(header.Producer, func(t tenure) bool {
		return t.Among > 0 && held <= room/t.Among && (witnessed || h.closed || published <= t.Ended)
	})
}

// bytesLacking returns what a history would still lack if it had one more block. Blocks that are not measured yet count as small ones.
func (h *history) bytesLacking(header *block.Header, b Backing) float64 {
	size, measured := blocklog.Footprint(header), int64(0)
	if b.Bytes > 0 {
		measured = b.Bytes - h.bytesFrom(b.After+1) - size
	}
	unmeasured := b.End - min(b.End, max(b.Measured, h.beginsAfter().Seq+h.numbers+1))
	return float64(measured) + float64(unmeasured)*min(float64(size), float64(h.bytes+size)/float64(h.numbers+1))
}
