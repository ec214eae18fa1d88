package check_test

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/check"
	"github.com/larkcast/larkcast/internal/lab/link"
	"github.com/larkcast/larkcast/internal/lab/plan"
	"github.com/larkcast/larkcast/internal/lab/scenario"
)

// refuseVotes has the voter refuse some of each ten votes, from one up to another.
func (w *world) refuseVotes(first, end, ofTen int) {
	for nth := first; nth < end; nth++ {
		if nth%10 < ofTen {
			w.nodes[voter].Votes.Accepted[nth/8] &^= 1 << (nth % 8)
		}
	}
}

func (w *world) degradeVoter(to link.Conditions) {
	w.suffer(plan.Fault{Kind: scenario.Degrade, At: -20 * sec, Nodes: []int{voter}, Link: to})
}

// The voter casts 250 votes a second for 12 s, and one copy of them takes a third of a Mbit/s.
func TestOnlyAFullUplinkExcusesARefusal(t *testing.T) {
	tell(t, []story{
		{"an uplink that is slower, but fast enough", func(w *world) {
			w.degradeVoter(link.Conditions{UpMbit: 0.5})
			w.refuseVotes(1000, 3000, 1)
		}, breaks(check.VotesRefused)},
		{"a slow downlink", func(w *world) {
			w.degradeVoter(link.Conditions{DownMbit: 0.2})
			w.refuseVotes(1000, 3000, 1)
		}, breaks(check.VotesRefused)},
		{"an uplink that carries half", func(w *world) {
			w.degradeVoter(link.Conditions{UpMbit: 0.2})
			w.refuseVotes(1000, 3000, 5)
		}, nil},
		{"or is said to", func(w *world) {
			w.plan.Nodes[voter].UpMbit = 0.2
			w.refuseVotes(1000, 3000, 5)
		}, nil},
		{"still owes that half", func(w *world) {
			w.degradeVoter(link.Conditions{UpMbit: 0.2})
			w.refuseVotes(1000, 3000, 9)
		}, breaks(check.VotesRefused)},
		{"and a second's burst", func(w *world) {
			w.degradeVoter(link.Conditions{UpMbit: 0.2})
			w.refuseVotes(0, 100, 5)
		}, breaks(check.VotesRefused)},
	})
}

func TestClocksExcuseARefusalOnlyIfTheyKeepTheVoteFromSpreading(t *testing.T) {
	others := []int{0, 2, 3, 4, 5, 6, 7}
	refuses := func(offset, until time.Duration, nodes ...int) func(*world) {
		return func(w *world) {
			w.suffer(plan.Fault{Kind: plan.ClockJump, At: -30 * sec, For: 30*sec + until, Nodes: nodes, Offset: offset})
			w.refuseVotes(1500, 2000, 10) // from 6 to 8 s
		}
	}
	tell(t, []story{
		{"all other clocks are wrong", refuses(time.Hour, 20*sec, others...), nil},
		{"but one", refuses(time.Hour, 20*sec, others[1:]...), breaks(check.VotesRefused)},
		{"by less than the window", refuses(4*sec, 20*sec, others...), breaks(check.VotesRefused)},
		{"until 3 s before", refuses(time.Hour, 3*sec, others...), breaks(check.VotesRefused)},
		{"the voter's clock is wrong", refuses(time.Hour, 20*sec, voter, 4), nil},
		{"like most", refuses(time.Hour, 20*sec, voter, 4, 5, 6, 7), breaks(check.VotesRefused)},
	})
}

func TestVotesThatNeverGotOutAreOwedIfTheirVoterOutlivedThem(t *testing.T) {
	neverOut := func(w *world) {
		for i := range w.nodes {
			w.loseVotes(i, 0, 50)
		}
	}
	tell(t, []story{
		{"the voter stays", neverOut, breaks(check.VotesLost, check.UnluckyNode)},
		{"it pauses after their window", func(w *world) {
			neverOut(w)
			w.suffer(fault(scenario.Pause, 6*sec, 100*ms, voter))
		}, breaks(check.VotesLost, check.UnluckyNode)},
		{"or within it", func(w *world) {
			neverOut(w)
			w.suffer(fault(scenario.Pause, 4*sec, 100*ms, voter))
		}, nil},
	})
}
