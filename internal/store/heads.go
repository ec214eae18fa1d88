package store

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/block"
)

// heads is the content of the heads file: what has to outlive the segments.
type heads struct {
	Clock time.Duration `json:"clock_ns"`
	Begun bool          `json:"begun"`
	Crowd
	Floors []Position `json:"floors"` // of two for one producer the later counts
	Latest [][]byte   `json:"latest"` // of two for one producer the higher counts
}

// heads returns what the heads file should hold now. Only the holder of writing changes it.
func (s *Store) heads() heads {
	state := heads{Clock: s.clock, Begun: s.Begun(), Crowd: s.Crowd(), Floors: s.Floors()}
	for _, producer := range s.Producers() {
		if latest := s.Latest(producer); latest != nil {
			state.Latest = append(state.Latest, appendHeader(nil, latest))
		}
	}
	return state
}

// writeHeads makes an extension of s.heads() durable, and then visible.
func (s *Store) writeHeads(state heads) error {
	if err := s.writeMeta(headsFile, state); err != nil {
		return err
	}
	s.update(func() { s.applyHeads(state) })
	return nil
}

func (s *Store) applyHeads(state heads) {
	s.clock, s.onDisk, s.begun, s.crowd = state.Clock, state.Clock, state.Begun, state.Crowd
	for _, floor := range state.Floors {
		s.edit(floor.Producer).floor = floor
	}
	for _, encoded := range state.Latest {
		if header, ok := parseHeader(encoded); ok {
			h := s.edit(header.Producer)
			h.noteLatest(header, nil)
			h.latestIn = nil
		}
	}
}

// SaveHeader keeps a header without its body as its producer's latest, unless a header with that
// number or a higher one was saved.
func (s *Store) SaveHeader(h *block.Header) error {
	if !storable(h) {
		return errors.New("malformed header")
	}
	return s.write(func() error {
		if latest := s.Latest(h.Producer); latest != nil && latest.Seq >= h.Seq {
			return nil
		}
		state := s.heads()
		state.Latest = append(state.Latest, appendHeader(nil, h))
		return s.writeHeads(state)
	})
}

// SetFloors makes this node's history of each given producer begin after the given position, which
// may be lower than before. It drops no block. The first call, even with no positions, settles
// where history begins, which streams without a cursor wait for.
func (s *Store) SetFloors(floors ...Position) error {
	if i := slices.IndexFunc(floors, func(p Position) bool { return p.Seq > MaxSeq }); i >= 0 {
		return fmt.Errorf("no block can follow number %d", floors[i].Seq)
	}
	return s.write(func() error {
		state := s.heads()
		moves := func(p Position) bool {
			return !slices.Contains(state.Floors, p) && (p.Seq > 0 || s.Floor(p.Producer) > 1)
		}
		if state.Begun && !slices.ContainsFunc(floors, moves) {
			return nil
		}
		state.Begun, state.Floors = true, append(state.Floors, floors...)
		return s.writeHeads(state)
	})
}

// Begun reports whether SetFloors has ever succeeded.
func (s *Store) Begun() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.begun
}

// Floors returns, sorted by producer, the position after which each history begins, for those that
// do not begin with their first block.
func (s *Store) Floors() (floors []Position) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, producer := range s.producers {
		if floor := s.histories[producer].floor; floor.Seq > 0 {
			floors = append(floors, floor)
		}
	}
	return floors
}
