package verdicts

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkcast/larkcast/internal/proto/judge"
)

func TestANotYetStandsThroughOtherItemsFailuresUntilTheJudgeFallsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := New(t.Context(), Config[int, int]{Parallel: 2, Judge: func(_ context.Context, items []int) ([]judge.Verdict, error) {
			if items[0] == 1 {
				return nil, errors.New("too busy")
			}
			return []judge.Verdict{judge.NotYet}, nil
		}})
		for item := range 2 {
			q.Ask([]int{item}, func(int) int { return item }, Timeout)
		}
		if !q.Defers(0) || q.Defers(1) || q.Fault() == nil {
			t.Errorf("it defers them: %v and %v", q.Defers(0), q.Defers(1))
		}
		if time.Sleep(5 * time.Second); q.Defers(0) {
			t.Error("the word of a silent judge stands")
		}
	})
}

// The judge takes one item at a time, and finishes the calls that have timed out too.
func TestABacklogDoesNotBuryASlowJudgeBeforeItsFirstAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		life, end := context.WithCancel(t.Context())
		defer end()
		var (
			mu   sync.Mutex
			free time.Time
		)
		q := New(life, Config[int, int]{Parallel: 16, LongestPause: time.Second, Judge: func(ctx context.Context, items []int) ([]judge.Verdict, error) {
			mu.Lock()
			free = time.Now().Add(max(0, time.Until(free)) + time.Duration(len(items))*50*time.Millisecond)
			done := time.After(time.Until(free))
			mu.Unlock()
			select {
			case <-done:
				return slices.Repeat([]judge.Verdict{judge.NotYet}, len(items)), nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}})
		backlog := make([]int, 600)
		for i := range backlog {
			backlog[i] = i
		}
		for began := time.Now(); time.Since(began) < 30*time.Second; time.Sleep(50 * time.Millisecond) {
			q.Ask(backlog, func(i int) int { return i }, 0)
			if took := time.Since(began); took > Timeout && !q.Defers(0) {
				t.Fatalf("after %v the judge has no word on the first item", took)
			}
		}
	})
}
