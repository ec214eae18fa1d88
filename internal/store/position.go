package store

import (
	"slices"

	"github.com/larkcast/larkcast/internal/ident"
)

// Position is a place in one producer's history: just after block Seq, whose body has Hash.
// A zero Hash is unknown, and Seq 0 is before the first block.
type Position struct {
	Producer ident.Key  `json:"producer"`
	Seq      uint64     `json:"seq"`
	Hash     ident.Hash `json:"hash"`
}

// Positions has at most one position for each producer, sorted by producer. A producer that it
// does not mention is before its first block. It is never changed in place.
type Positions []Position

func (ps Positions) search(producer ident.Key) (int, bool) {
	return slices.BinarySearchFunc(ps, producer, func(p Position, key ident.Key) int { return p.Producer.Compare(key) })
}

// At returns a producer's position.
func (ps Positions) At(producer ident.Key) Position {
	if i, found := ps.search(producer); found {
		return ps[i]
	}
	return Position{Producer: producer}
}

// Advance returns a copy that has moved to each of the given positions that lies further on.
func (ps Positions) Advance(to ...Position) Positions {
	ps = slices.Clone(ps)
	for _, p := range to {
		switch i, found := ps.search(p.Producer); {
		case found && p.Seq > ps[i].Seq:
			ps[i] = p
		case !found && p.Seq > 0:
			ps = slices.Insert(ps, i, p)
		}
	}
	return ps
}
