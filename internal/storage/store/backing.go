package store

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// A share goes by this node's lists of today. A block that other nodes took under other lists may lie beyond it.
// So peers say what part of their room a key takes, and for the numbers that they hold it gets as large a part here:
//
//  1. On the word of most peers, while there is any room.
//  2. On the word of one, until the store is short, and up to the part that the key had under a recent list.
//
// A peer with the same room so passes on all that it holds. One with more room cannot crowd out this node's producers.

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

// Backing is what most peers hold of a key, and what one does.
type Backing struct{ Most, One Holding }

// tenure is a key's time in a list so short that its equal part was over an eighth of the room.
type tenure struct {
	Producer ident.Key `json:"producer"`
	Among    int64     `json:"among"` // so many producers
	// Ended is the store's clock when the key left or the list grew, or zero. Held is the key's bytes then.
	Ended time.Duration `json:"ended_ns,omitempty"`
	Held  int64         `json:"held,omitempty"`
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
			t.Ended, t.Held = clock, s.index.of(t.Producer).bytes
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
	// A closed key that was never removed here had a part that the node cannot know. No single peer can lengthen its history.
	if witnessed && (p.shareLeft(h, held-h.bytes, free) >= 0 || h.closed && h.removal.Ceiling == 0) {
		return true
	}
	return slices.ContainsFunc(p.tenures, func(t tenure) bool {
		recent := t.Producer == header.Producer && t.Ended != 0 && p.index.clock-t.Ended < p.index.retention
		// Peers with more room, and earlier releases, back nothing. The last blocks from before the change still have to come.
		last := held <= t.Held+room/minSegments && published <= t.Ended
		return recent && held <= room/t.Among && (witnessed || last)
	})
}
