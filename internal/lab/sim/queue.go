package sim

import (
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

// entry is a value that is due at a virtual time. No two entries of one queue have the same at and
// order, so what comes out of it does not depend on the order in which entries went in.
type entry[T any] struct {
	at    time.Duration
	order uint64
	value T
}

func (e *entry[T]) before(other *entry[T]) bool {
	return e.at < other.at || e.at == other.at && e.order < other.order
}

// queue is a min-heap. Every datagram passes through one, so it does without container/heap, which
// would allocate for each.
type queue[T any] []entry[T]

// next returns when the first entry is due.
func (q queue[T]) next() time.Duration {
	if len(q) == 0 {
		return env.Never
	}
	return q[0].at
}

func (q *queue[T]) push(e entry[T]) {
	*q = append(*q, e)
	h, i := *q, len(*q)-1
	for i > 0 && e.before(&h[(i-1)/2]) {
		h[i], i = h[(i-1)/2], (i-1)/2
	}
	h[i] = e
}

func (q *queue[T]) pop() entry[T] {
	h, last := *q, len(*q)-1
	first, moved := h[0], h[last]
	h[last], h = entry[T]{}, h[:last]
	*q = h
	if last == 0 {
		return first
	}
	i := 0
	for child := 1; child < last; child = 2*i + 1 {
		if child+1 < last && h[child+1].before(&h[child]) {
			child++
		}
		if !h[child].before(&moved) {
			break
		}
		h[i], i = h[child], child
	}
	h[i] = moved
	return first
}

// line is a first-in, first-out queue whose entries go in sorted by time.
type line[T any] struct {
	entries []entry[T]
	head    int
}

func (l *line[T]) next() time.Duration {
	if l.head == len(l.entries) {
		return env.Never
	}
	return l.entries[l.head].at
}

func (l *line[T]) push(e entry[T]) {
	if len(l.entries) == cap(l.entries) && l.head > len(l.entries)/2 {
		kept := copy(l.entries, l.entries[l.head:])
		clear(l.entries[kept:])
		l.entries, l.head = l.entries[:kept], 0
	}
	l.entries = append(l.entries, e)
}

func (l *line[T]) pop() entry[T] {
	e := l.entries[l.head]
	l.entries[l.head] = entry[T]{}
	if l.head++; l.head == len(l.entries) {
		l.entries, l.head = l.entries[:0], 0
	}
	return e
}
