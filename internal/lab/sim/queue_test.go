package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env"
)

func TestAQueueAndALineAgreeWithASortedList(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(1, 2))
	var (
		q              queue[int]
		l              line[int]
		sorted, queued []entry[int]
	)
	for i := range 5000 {
		switch {
		case len(sorted) == 0 || r.IntN(100) < 52:
			e := entry[int]{time.Duration(r.IntN(50)), uint64(i), i}
			q.push(e)
			l.push(e)
			sorted, queued = append(sorted, e), append(queued, e)
			slices.SortStableFunc(sorted, func(a, b entry[int]) int { return int(a.at - b.at) })
		case q.pop() == sorted[0] && l.pop() == queued[0]:
			sorted, queued = sorted[1:], queued[1:]
		default:
			t.Fatalf("step %d took the wrong entry", i)
		}
		if len(sorted) == 0 && (q.next() != env.Never || l.next() != env.Never) {
			t.Fatalf("step %d left an entry behind", i)
		}
	}
}
