package store

import (
	"slices"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// Pushed is the highest number of a producer's blocks that a later run must not push: they were pushed
// to the node and stayed unsaved for a while, or they are its own and their push was resumed.
type Pushed struct {
	Producer ident.Key `json:"producer"`
	Seq      uint64    `json:"seq"`
}

// SetPushed durably replaces the numbers of some producers.
func (s *Store) SetPushed(marks ...Pushed) error {
	return s.changeHeads(func(change *heads) {
		change.Pushed = slices.Clone(s.pushed)
		for _, mark := range marks {
			change.Pushed = slices.DeleteFunc(change.Pushed, func(old Pushed) bool { return old.Producer == mark.Producer })
			change.Pushed = append(change.Pushed, mark)
		}
	})
}

// Pushed returns the number that SetPushed recorded for a producer, or zero.
func (s *Store) Pushed(producer ident.Key) uint64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, mark := range s.pushed {
		if mark.Producer == producer {
			return mark.Seq
		}
	}
	return 0
}
