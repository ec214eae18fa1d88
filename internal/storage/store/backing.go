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
//  3. Whatever the peers' room, its blocks from before a change of the list, if its whole history fits without making the store short.
//
// The last two end at the part that the key had under a recent list.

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
	End       uint64 // of the history, by peers with any room
	Bytes     int64  // of the blocks from this node's base on, at the least, or zero if no peer's part tells
}

// tenure is a key's time in a list so short that its equal part was over an eighth of the room.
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

func (s *Store) tenuresUnwritten() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return !slices.Equal(s.space.tenures, s.writtenTenures)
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
	if free < room/minSegments {
		return false
	}
	retired := h.closed && !h.unlisted
	witnessed := covers(b.One) && (!retired || !h.hasOther(header))
	if witnessed && p.shareLeft(h, held-h.bytes, free) >= 0 {
		return true
	}
	// A part of a history that can never be finished would only take the producers' room.
	rest, waiting := h.bytesLacking(header, b), held-h.bytes-blocklog.Footprint(header)
	fits := header.Seq <= b.End && !h.hasOther(header) && rest <= float64(free+waiting-room/minSegments)
	// A closed key that was never removed here had a part that the node cannot know. No single peer can lengthen its history.
	if h.closed && h.removal.Ceiling == 0 {
		return witnessed || fits
	}
	return slices.ContainsFunc(p.tenures, func(t tenure) bool {
		recent := t.Producer == header.Producer && t.Ended != 0 && p.index.clock-t.Ended < p.index.retention
		return recent && held <= room/t.Among && (witnessed || fits && published <= t.Ended)
	})
}

// bytesLacking estimates what a history would still lack if it had one more block. It errs low, since a refusal can strand blocks.
func (h *history) bytesLacking(header *block.Header, b Backing) float64 {
	size := blocklog.Footprint(header)
	if b.Bytes > 0 {
		return float64(b.Bytes - h.bytes - size)
	}
	lacking := b.End - min(b.End, h.beginsAfter().Seq+h.numbers+1)
	return float64(lacking) * min(float64(size), float64(h.bytes+size)/float64(h.numbers+1))
}
