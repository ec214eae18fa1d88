package larkcast_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestConcurrentDraftsAndTheirRetriesMakeOneBlockEach(t *testing.T) {
	t.Parallel()
	nodetest.Virtual(t, func(t *testing.T) {
		const drafts, bodies = 80, 30 // so some have the same bytes, under other IDs
		net := nodetest.New(t, 1)
		net.StartAll()
		m := net.Members[0]
		submitAll := func(retry bool) (seqs [drafts]uint64) {
			var all sync.WaitGroup
			for i := range drafts {
				all.Go(func() {
					draft := larkcast.Draft{Body: fmt.Append(nil, i%bodies), RequestID: fmt.Sprint(i), Retry: retry}
					if p, err := m.SubmitDraft(nodetest.Context(t), draft); err != nil {
						t.Errorf("draft %d: %v", i, err)
					} else {
						seqs[i] = p.Seq
					}
				})
			}
			all.Wait()
			return seqs
		}
		first, taken := submitAll(false), map[uint64]bool{}
		for _, seq := range first {
			if seq > drafts || taken[seq] {
				t.Fatalf("the drafts became blocks %v", first)
			}
			taken[seq] = true
		}
		must(t, m.Close())
		net.StartAll()
		if again := submitAll(true); again != first {
			t.Errorf("the retries of blocks %v got %v", first, again)
		}
	})
}
