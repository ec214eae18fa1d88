package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/record"
)

// span runs from one time up to, but without, another.
type span struct{ from, to time.Duration }

func (s span) length() time.Duration { return s.to - s.from }

// meets reports whether any moment from first to last lies in s.
func (s span) meets(first, last time.Duration) bool { return s.from <= last && first < s.to }

// spans is a set of times. Its parts are in order, and none touch.
type spans []span

func spansOf(recorded []record.Span) (s spans) {
	for _, part := range recorded {
		s = append(s, span{part.From, part.To})
	}
	return s
}

// set puts every time from at on into the set or out of it. Calls come in order of time.
func (s *spans) set(at time.Duration, in bool) {
	switch last := len(*s) - 1; {
	case in && !s.open():
		s.extend(span{at, plan.Forever})
	case !in && s.open():
		(*s)[last].to = at
	}
}

// open reports whether the set runs on for ever.
func (s spans) open() bool { return len(s) > 0 && s[len(s)-1].to == plan.Forever }

// covers reports whether every moment from first to last is in the set.
func (s spans) covers(first, last time.Duration) bool {
	for _, part := range s {
		if part.from <= first && last < part.to {
			return true
		}
	}
	return false
}

// meets reports whether any moment from first to last is in the set.
func (s spans) meets(first, last time.Duration) bool { return s.next(first) <= last }

func (s spans) contains(at time.Duration) bool { return s.covers(at, at) }

// next returns the first time in the set that is not before at, or plan.Forever.
func (s spans) next(at time.Duration) time.Duration {
	for _, part := range s {
		if at < part.to {
			return max(at, part.from)
		}
	}
	return plan.Forever
}

// lasting returns the first time, not before at, from which the set goes on for d; or plan.Forever.
func (s spans) lasting(at, d time.Duration) time.Duration {
	for _, part := range s {
		if from := max(at, part.from); from+d <= part.to {
			return from
		}
	}
	return plan.Forever
}

func (s spans) and(other spans) spans {
	var both spans
	for _, a := range s {
		for _, b := range other {
			if part := (span{max(a.from, b.from), min(a.to, b.to)}); part.from < part.to {
				both = append(both, part)
			}
		}
	}
	return both
}

// or returns the union.
func (s spans) or(other ...span) spans {
	all := slices.Concat(s, other)
	slices.SortFunc(all, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	var union spans
	for _, part := range all {
		union.extend(part)
	}
	return union
}

// extend adds a part that does not begin before the last one.
func (s *spans) extend(part span) {
	if last := len(*s) - 1; last >= 0 && part.from <= (*s)[last].to {
		(*s)[last].to = max((*s)[last].to, part.to)
	} else if part.from < part.to {
		*s = append(*s, part)
	}
}

func (s spans) without(other spans) spans { return s.and(other.not()) }

// latest returns the last part that begins no later than at. If there is none, it is empty and long ago.
func (s spans) latest(at time.Duration) span {
	for _, part := range slices.Backward(s) {
		if part.from <= at {
			return part
		}
	}
	return span{-plan.Forever, -plan.Forever}
}

func (s spans) not() spans {
	var rest spans
	from := -plan.Forever
	for _, part := range s {
		if from < part.from {
			rest = append(rest, span{from, part.from})
		}
		from = part.to
	}
	if from < plan.Forever {
		rest = append(rest, span{from, plan.Forever})
	}
	return rest
}

// atLeast returns the times that are in k or more of the sets.
func atLeast(k int, sets []spans) (times spans) {
	type edge struct {
		at     time.Duration
		change int
	}
	edges := []edge{{-plan.Forever, 0}}
	for _, set := range sets {
		for _, part := range set {
			edges = append(edges, edge{part.from, 1}, edge{part.to, -1})
		}
	}
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Compare(a.at, b.at) })
	count := 0
	for i, e := range edges {
		count += e.change
		if i+1 == len(edges) || edges[i+1].at > e.at {
			times.set(e.at, count >= k)
		}
	}
	return times
}
