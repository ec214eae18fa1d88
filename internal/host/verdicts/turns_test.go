package verdicts

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/judge"
)

// The judge manages 2,000 votes a second. One voter casts its allowed 10,000, and fifty others 500 in all.
func TestALoudVoterKeepsTheJudgeFromNoOther(t *testing.T) {
	type vote struct{ voter, number, tick int32 }
	synctest.Test(t, func(t *testing.T) {
		q := New(t.Context(), Config[vote, vote]{
			Parallel: 2, LongestPause: time.Second, Signer: func(v vote) ident.Key { return ident.Key{byte(v.voter)} },
			Judge: func(_ context.Context, votes []vote) ([]judge.Verdict, error) {
				time.Sleep(time.Duration(len(votes)) * time.Millisecond)
				return make([]judge.Verdict, len(votes)), nil
			},
		})
		var open []vote
		for tick := range int32(100) { // of 100 ms
			for i := range int32(1050) {
				open = append(open, vote{max(0, i-999), i, tick})
			}
			var undecided []vote
			for i, verdict := range q.Ask(open, func(i int) vote { return open[i] }, 0) {
				if v := open[i]; verdict != judge.Accept && tick-v.tick < 80 {
					if undecided = append(undecided, v); v.voter != 0 && tick-v.tick > 10 && !t.Failed() {
						t.Error("a quiet voter's vote has no verdict after a second")
					}
				}
			}
			open = undecided
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(time.Minute) // for the calls to end
	})
}

// Each call takes longer than a backlog may wait.
func TestAQuietVoterKeepsItsPlaceDuringASlowCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := New(t.Context(), Config[int, int]{
			Parallel: 1, LongestPause: time.Second, Signer: func(item int) ident.Key { return ident.Key{byte(max(0, min(item, 1)))} },
			Judge: func(_ context.Context, items []int) ([]judge.Verdict, error) {
				time.Sleep(1500 * time.Millisecond)
				return make([]judge.Verdict, len(items)), nil
			},
		})
		var open []int                                      // the quiet voter's are the negative ones, and are numbered by their tick
		for tick := 1; tick <= 600 && !t.Failed(); tick++ { // of 100 ms
			for i := range 10 {
				open = append(open, 10*tick+i)
			}
			open = append(open, -tick)
			var undecided []int
			for i, verdict := range q.Ask(open, func(i int) int { return open[i] }, 0) {
				if age := tick - max(open[i]/10, -open[i]); verdict != judge.Accept && age < 80 {
					undecided = append(undecided, open[i])
				} else if verdict != judge.Accept && open[i] < -200 { // once the calls have grown
					t.Errorf("the quiet voter's vote of tick %d has expired without a verdict", -open[i])
				}
			}
			open = undecided
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(time.Minute) // for the calls to end
	})
}

// Two calls of 1.5 s at a time manage 85 votes a second. Two quiet voters cast 20 each, and a loud one 200 from 2 s on.
func TestQuietVotersLoseNothingWhileTheCallsToASlowJudgeGrow(t *testing.T) {
	type vote struct{ voter, number, tick int }
	synctest.Test(t, func(t *testing.T) {
		q := New(t.Context(), Config[vote, vote]{
			Parallel: 2, LongestPause: time.Second, Signer: func(v vote) ident.Key { return ident.Key{byte(v.voter)} },
			Judge: func(_ context.Context, votes []vote) ([]judge.Verdict, error) {
				time.Sleep(1500*time.Millisecond + time.Duration(len(votes))*time.Millisecond/4)
				return make([]judge.Verdict, len(votes)), nil
			},
		})
		var open []vote
		expired := 0
		for tick := range 300 { // of 100 ms
			for i := range 4 + 20*min(tick/20, 1) {
				open = append(open, vote{min(i/2, 2), i, tick})
			}
			var undecided []vote
			for i, verdict := range q.Ask(open, func(i int) vote { return open[i] }, 0) {
				if verdict != judge.Accept && tick-open[i].tick < 80 {
					undecided = append(undecided, open[i])
				} else if verdict != judge.Accept && open[i].voter < 2 {
					expired++
				}
			}
			open = undecided
			time.Sleep(100 * time.Millisecond)
		}
		if expired > 0 {
			t.Errorf("%d of the quiet voters' 1,200 votes have expired without a verdict", expired)
		}
		time.Sleep(time.Minute) // for the calls to end
	})
}
