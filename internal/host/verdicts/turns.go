package verdicts

import (
	"slices"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
)

// turns is the requests that wait for a call. Their signers take turns, so that none can keep the judge from the others.
type turns[T any] struct {
	bySigner map[ident.Key][]request[T] // oldest first, and none empty
	order    []ident.Key
	count    int
}

func (w *turns[T]) add(r request[T]) {
	own := w.bySigner[r.signer]
	if len(own) == 0 {
		w.order = append(w.order, r.signer)
	}
	w.bySigner[r.signer] = append(own, r)
	w.count++
}

// take removes the next ones.
func (w *turns[T]) take(count int) []request[T] {
	batch := make([]request[T], count)
	for i := range batch {
		signer := w.order[0]
		batch[i], w.order = w.pop(signer), w.order[1:]
		if w.bySigner[signer] != nil {
			w.order = append(w.order, signer)
		}
	}
	return batch
}

// takeOlder removes those that have waited since before a time. It leaves each signer its share of the next so many.
func (w *turns[T]) takeOlder(than time.Time, next int) (stale []request[T]) {
	share := next / max(1, len(w.order))
	w.order = slices.DeleteFunc(w.order, func(signer ident.Key) bool {
		for w.bySigner[signer] != nil {
			if own := w.bySigner[signer]; len(own) <= share || !own[0].since.Before(than) {
				return false
			}
			stale = append(stale, w.pop(signer))
		}
		return true
	})
	return stale
}

func (w *turns[T]) pop(signer ident.Key) (first request[T]) {
	own := w.bySigner[signer]
	first, own[0] = own[0], first
	if w.bySigner[signer] = own[1:]; len(own) == 1 {
		delete(w.bySigner, signer)
	}
	w.count--
	return first
}
