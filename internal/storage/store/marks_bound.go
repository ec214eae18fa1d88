package store

import (
	"fmt"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

const (
	// maxForeignMarks bounds the positions that all consumers together have of producers which the store does not know.
	maxForeignMarks = 200_000
	// freeMarks of each consumer are not counted, so that large places never shut out ordinary ones.
	freeMarks = 64
)

// ErrTooManyMarks refuses positions that would take memory for nothing that the node has.
var ErrTooManyMarks = fmt.Errorf("the consumers together may have %d positions of producers that this node does not know: "+
	"set the node's members first, or delete a consumer", maxForeignMarks)

// admitMarks reports whether a consumer, which may be new, has room for some positions. The caller holds journaling.
func (s *Store) admitMarks(name string, marks []Mark) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	foreign := func(key ident.Key) bool {
		return s.of(key).latest == nil && (s.space.listed == nil || !s.space.listed(key))
	}
	var old Marks
	if c := s.consumers[name]; c != nil {
		old = c.marks
	}
	added := 0
	for _, m := range marks {
		if _, has := old[m.Producer]; !has && foreign(m.Producer) {
			added++
		}
	}
	if added == 0 {
		return nil
	}
	own, others := added, 0
	for other, kept := range s.consumers {
		count := 0
		for key := range kept.marks {
			if foreign(key) {
				count++
			}
		}
		if other == name {
			own += count
		} else {
			others += count
		}
	}
	if own > freeMarks && own+others > maxForeignMarks {
		return ErrTooManyMarks
	}
	return nil
}
