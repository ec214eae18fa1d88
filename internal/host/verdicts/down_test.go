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

// switched returns the queue of a judge that fails until it is switched on.
func switched(t *testing.T) (*Queue[int, int], *atomic.Bool) {
	var works atomic.Bool
	q := New(t.Context(), Config[int, int]{Parallel: 1, Judge: func(_ context.Context, items []int) ([]judge.Verdict, error) {
		if !works.Load() {
			return nil, errors.New("away")
		}
		return make([]judge.Verdict, len(items)), nil
	}})
	return q, &works
}

func TestAJudgeIsDownFromTenSecondsOfFailuresUntilItsNextAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, works := switched(t)
		for second := range 24 {
			works.Store(second == 15)
			q.Ask([]int{second}, func(int) int { return second }, Timeout)
			synctest.Wait()
			if want := second >= 10 && second < 15; q.Down() != want {
				t.Errorf("at %d s, down is %v", second, !want)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestAJudgeThatIsDownIsWatchedThoughNothingMoreIsAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, works := switched(t)
		for second := range 11 {
			q.Ask([]int{second}, func(int) int { return second }, Timeout)
			time.Sleep(time.Second)
		}
		if time.Sleep(time.Minute); !q.Down() {
			t.Error("it is not down after a minute")
		}
		works.Store(true)
		if time.Sleep(time.Second); q.Down() {
			t.Error("it is down a second after its return")
		}
	})
}

func TestOneItemShowsWithinASecondThatAJudgeFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q, works := switched(t)
		if q.Ask([]int{0}, func(int) int { return 0 }, Timeout); q.Fails() {
			t.Error("one call is enough")
		}
		if time.Sleep(time.Second); !q.Fails() || q.Down() {
			t.Errorf("after a second, it fails: %v, and is down: %v", q.Fails(), q.Down())
		}
		if time.Sleep(downAfter); !q.Down() {
			t.Error("it is not down after 11 s")
		}
		works.Store(true)
		if time.Sleep(time.Second); q.Fails() {
			t.Error("it fails a second after its return")
		}
	})
}
