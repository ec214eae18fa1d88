package log

import (
	"iter"
	"slices"
)

// Of returns the state for a producer, which begins as the zero T.
func (s *Slot[T]) Of(l *Log) *T {
	for l.serial >= len(s.values) {
		s.values = append(s.values, new(T))
	}
	return s.values[l.serial]
}

// All returns the states so far.
func (s *Slot[T]) All() iter.Seq[*T] { return slices.Values(s.values) }

// Slot holds one part's state for each producer. The zero Slot is ready to use.
type Slot[T any] struct{ values []*T }
