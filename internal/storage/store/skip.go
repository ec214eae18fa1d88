package store

import (
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Skip is blocks that a base has moved over on peers' word. Until Deadline they may be inside the window at other
// peers. After a checkpoint First is above Last, since none is wanted. The deadline does not count the node's downtime.
type Skip struct {
	Producer ident.Key `json:"producer"`
	First    uint64    `json:"first"`
	Last     uint64    `json:"last"`
	Deadline env.Time  `json:"deadline_ns"` // by the store's clock on disk, and by the caller's elsewhere
	// Expired says that a peer has let them all expire, and not just skipped them too.
	Expired bool `json:"expired,omitempty"`
	// Checkpoint is the number after which the history was made to begin, or zero. First can fall below it, but streams begin no lower.
	Checkpoint uint64 `json:"checkpoint,omitempty"`
}

// SetSkips durably replaces the skips of some producers.
func (s *Store) SetSkips(skips ...Skip) error {
	if len(skips) == 0 {
		return nil
	}
	return s.changeHeads(func(change *heads) {
		for _, skip := range skips {
			skip.Deadline += s.epoch
			change.Skips = append(change.Skips, skip)
		}
	})
}

// Skips returns those that SetSkips recorded, and whose deadline has not passed.
func (s *Store) Skips(now env.Time) (skips []Skip) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, h := range s.index.inOrder {
		skip := h.skip
		skip.Deadline -= s.epoch
		if skip.Last > 0 && now < skip.Deadline {
			skips = append(skips, skip)
		}
	}
	return skips
}

// RestoreCheckpoint gives a position to its producer's skip, if that has none and ends there. Earlier releases left it out.
// The next change of the heads writes that.
func (s *Store) RestoreCheckpoint(at Position) (restored bool) {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.update(func() {
		h := s.index.of(at.Producer)
		if restored = at.Seq > 0 && h.beforeBase == at && h.skip.Last == at.Seq && h.skip.Checkpoint == 0; restored {
			h.skip.Checkpoint = at.Seq
			s.index.markUnwritten(h)
		}
	})
	return restored
}

// Checkpoint returns that of a producer's last skip, or zero.
func (s *Store) Checkpoint(producer ident.Key) uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.index.of(producer).skip.Checkpoint
}

// beginsBeforeSkip is beginsAfter, but takes in the skipped blocks that have been fetched since, and those before them, down to a checkpoint.
func (h *history) beginsBeforeSkip() Position {
	p := h.beginsAfter()
	if p.Seq == 0 || p.Seq != h.skip.Last || h.skip.First > h.skip.Last || h.skip.Checkpoint >= p.Seq || len(h.versions(p.Seq)) == 0 {
		return p
	}
	return h.beforeRunOf(p.Seq)
}
