package verdicts

import (
	"context"
	"errors"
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
