package verdicts

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkcast/larkcast/internal/proto/judge"
)

func TestAJudgeIsDownFromTenSecondsOfFailuresUntilItsNextAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var works atomic.Bool
		q := New[int](t.Context(), Config[int]{Parallel: 1, Judge: func(_ context.Context, items []int) ([]judge.Verdict, error) {
			if !works.Load() {
				return nil, errors.New("away")
			}
			return make([]judge.Verdict, len(items)), nil
		}})
		for second := range 24 {
			works.Store(second == 15)
			q.Ask([]int{second}, func(int) int { return second }, Timeout)
			if want := second >= 10 && second < 15; q.Down() != want {
				t.Errorf("at %d s, down is %v", second, !want)
			}
			time.Sleep(time.Second)
		}
	})
}
