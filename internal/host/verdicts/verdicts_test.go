package verdicts

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkcast/larkcast/internal/proto/judge"
)

type judgeFunc = func(context.Context, []int) ([]judge.Verdict, error)

func newQueue(t *testing.T, f judgeFunc) *Queue[int, int] {
	return New(t.Context(), Config[int, int]{Judge: f, Parallel: 16, LongestPause: time.Second})
}

func ask(q *Queue[int, int], first, count int) []judge.Verdict {
	keys := make([]int, count)
	for i := range keys {
		keys[i] = first + i
	}
	return q.Ask(keys, func(i int) int { return keys[i] }, 50*time.Millisecond)
}

func TestABatchIsSharedAmongTheCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue(t, func(_ context.Context, items []int) ([]judge.Verdict, error) {
			time.Sleep(time.Duration(len(items)) * time.Millisecond)
			return judge.Each(func(i int) judge.Verdict { return judge.Verdict(i % 3) })(items), nil
		})
		for i, verdict := range ask(q, 0, 500) {
			if verdict != judge.Verdict(i%3) {
				t.Fatalf("item %d got %v", i, verdict)
			}
		}
	})
}

func TestEachFailureMeansNotYetUntilTheJudgeMends(t *testing.T) {
	for name, broken := range map[string]judgeFunc{
		"error":    func(context.Context, []int) ([]judge.Verdict, error) { return []judge.Verdict{0, 1}, errors.New("no") },
		"too few":  func(context.Context, []int) ([]judge.Verdict, error) { return []judge.Verdict{1}, nil },
		"too many": func(context.Context, []int) ([]judge.Verdict, error) { return []judge.Verdict{0, 1, 1}, nil },
		"unknown":  func(context.Context, []int) ([]judge.Verdict, error) { return []judge.Verdict{1, 3}, nil },
		"silent":   func(ctx context.Context, _ []int) ([]judge.Verdict, error) { <-ctx.Done(); return nil, ctx.Err() },
	} {
		synctest.Test(t, func(t *testing.T) {
			var calls atomic.Int32
			q := newQueue(t, func(ctx context.Context, items []int) ([]judge.Verdict, error) {
				if calls.Add(1) == 1 {
					return broken(ctx, items)
				}
				return make([]judge.Verdict, len(items)), nil
			})
			got := ask(q, 0, 2)
			if name == "silent" {
				time.Sleep(Timeout)
				got = ask(q, 0, 2)
			}
			if !slices.Equal(got, []judge.Verdict{judge.NotYet, judge.NotYet}) || q.Fault() == nil {
				t.Errorf("%s: got %v, with the fault %v", name, got, q.Fault())
			}
			time.Sleep(failedPause)
			ask(q, 0, 2)
			synctest.Wait()
			got = ask(q, 0, 2)
			if time.Sleep(faultMemory); slices.Max(got) != judge.Accept || q.Fault() != nil {
				t.Errorf("%s, once mended: got %v, with the fault %v", name, got, q.Fault())
			}
		})
	}
}

func TestAJudgeThatHangsTakesBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var calls atomic.Int32
		q := newQueue(t, func(context.Context, []int) ([]judge.Verdict, error) {
			calls.Add(1)
			<-t.Context().Done()
			return nil, nil
		})
		for round := range 300 {
			if got := slices.Min(ask(q, round*1000, 1000)); got < judge.NotYet {
				t.Fatalf("got the verdict %v", got)
			}
			time.Sleep(50 * time.Millisecond)
			q.mu.Lock()
			waiting, known := q.waiting.count, len(q.known)
			q.mu.Unlock()
			if waiting > maxQueued || known > 5*maxQueued {
				t.Fatalf("%d items wait, and %d are known", waiting, known)
			}
		}
		if int(calls.Load()) != q.Parallel || q.Fault() == nil || ask(q, 0, 1)[0] != judge.NotYet {
			t.Errorf("%d calls, and the fault %v", calls.Load(), q.Fault())
		}
	})
}

// drain asks about so many items as the core does, and returns how many have no verdict after some time.
func drain(q *Queue[int, int], first, count int, limit time.Duration) int {
	var keys []int
	for i := range count {
		keys = append(keys, first+i)
	}
	for began := time.Now(); len(keys) > 0 && time.Since(began) < limit; time.Sleep(50 * time.Millisecond) {
		var rest []int
		for i, verdict := range q.Ask(keys, func(i int) int { return keys[i] }, 0) {
			if verdict != judge.Accept {
				rest = append(rest, keys[i])
			}
		}
		keys = rest
	}
	return len(keys)
}

func judgeThatTakes(t *testing.T, took func(items int) time.Duration) *Queue[int, int] {
	q := newQueue(t, func(ctx context.Context, items []int) ([]judge.Verdict, error) {
		select {
		case <-time.After(took(len(items))):
		case <-ctx.Done():
		}
		return make([]judge.Verdict, len(items)), ctx.Err()
	})
	q.Parallel = 1
	return q
}

func TestASlowJudgeWorksOffABacklog(t *testing.T) {
	for _, each := range []time.Duration{40 * time.Millisecond, 300 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			q := judgeThatTakes(t, func(items int) time.Duration { return time.Duration(items) * each })
			if left := drain(q, 0, 300, 2*300*each); left > 0 {
				t.Errorf("at %v an item, %d of 300 are left after twice their time", each, left)
			}
		})
	}
}

func TestBatchesGrowAgainHoweverLongACallTakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var largest atomic.Int64
		mends := time.Now().Add(time.Minute)
		q := judgeThatTakes(t, func(items int) time.Duration {
			if time.Now().Before(mends) {
				return time.Hour
			}
			largest.Store(max(largest.Load(), int64(items)))
			return Timeout * 9 / 10
		})
		if drain(q, 0, 3000, 4*time.Minute); largest.Load() != MaxBatch {
			t.Errorf("its largest batch since had %d items", largest.Load())
		}
	})
}
