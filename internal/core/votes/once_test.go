package votes

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// Each case does something to a node that has delivered a vote, which is replayed to it throughout.
func TestReplayedVoteIsNeverDeliveredAgain(t *testing.T) {
	t.Parallel()
	type step func(n *node)
	wait := func(d time.Duration) step { return func(n *node) { n.w.run(d) } }
	jump := func(d time.Duration) step { return func(n *node) { n.Skew += d } }
	restart := (*node).start
	for name, steps := range map[string][]step{
		"while remembered":           {wait(time.Second)},
		"once forgotten":             {wait(3 * Window)},
		"after a restart":            {restart},
		"forgotten, clock set back":  {wait(3 * Window), jump(-3 * Window)},
		"clock ahead, then back":     {jump(time.Hour), wait(time.Second), jump(-time.Hour)},
		"clock behind, then forward": {jump(-time.Hour), wait(3 * Window), jump(time.Hour - 3*Window)},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 2, 0)
			voter, n := w.nodes[0], w.nodes[1]
			replay := batch(voter.sign("once", voter.wall()))
			for _, step := range append([]step{wait(0)}, append(steps, wait(0))...) {
				step(n)
				n.hear(voter, replay)
				w.run(100 * time.Millisecond)
			}
			w.expect(w.nodes[1:], []string{"once"}, 1)
		})
	}
}

func TestNodeHearsVotesAgainOnceItsClockIsPutRight(t *testing.T) {
	t.Parallel()
	for name, skew := range map[string]time.Duration{"ahead": time.Hour, "behind": -time.Hour} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3, 0, func(w *world) { w.nodes[2].Skew = skew })
			_ = w.nodes[2].cast("untimely")
			w.run(time.Minute)
			w.nodes[2].Skew = 0
			cast := w.vote(w.nodes, 20, time.Second)
			w.run(time.Second)
			w.expect(w.nodes, cast, 1)
			w.expect(w.nodes[:2], []string{"untimely"}, 0)
		})
	}
}

func TestNodesWhoseClocksRanAheadTogetherHearVotesAgainAndNoneTwice(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 0)
	voter, n := w.nodes[0], w.nodes[1]
	var replays []*wire.Vote
	for _, skew := range []time.Duration{0, time.Hour, 0} {
		voter.Skew, n.Skew = skew, skew
		replays = append(replays, voter.sign(w.ballot(8), voter.wall()))
		n.hear(voter, batch(replays...))
		w.run(3 * Window)
	}
	for _, v := range replays {
		n.Skew += time.UnixMicro(int64(v.Time)).Sub(n.wall())
		n.hear(voter, batch(replays...))
		w.run(time.Second)
		w.expect(w.nodes[1:], []string{string(v.Data)}, 1)
	}
}

func TestClocksThatDifferBySecondsLoseNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 12, 0, func(w *world) {
		w.Loss = 0.02
		for i, n := range w.nodes {
			n.Skew = time.Duration(i%3-1) * time.Second
		}
	})
	w.run(2 * time.Second)
	cast := w.vote(w.nodes, 100, 2*time.Second)
	w.run(2 * Window)
	w.expect(w.nodes, cast, 1)
}

func TestARestartedNodeFetchesTheWindowAndMarksItEarly(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 0)
	n := w.nodes[6]
	n.Paused = true
	missed := w.vote(w.nodes[:6], 50, 3*time.Second)
	n.Paused = false
	n.start()
	after := w.vote(w.nodes[:6], 50, time.Second)
	w.run(time.Second)
	w.expect(w.nodes[6:], missed, 0)
	w.expect(w.nodes, after, 1)
	if len(n.early) != len(missed) {
		t.Errorf("%d of the %d votes from before the start came", len(n.early), len(missed))
	}
}

func TestSlowSignersVoteIsRefusedRatherThanLost(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 0)
	n := w.nodes[0]
	for took, want := range map[time.Duration]error{MaxSigning - time.Millisecond: nil, MaxSigning + time.Millisecond: ErrStale} {
		var v *wire.Vote
		n.do(func() { v, _ = n.Draft(n.self, []byte(took.String()), Terms{}) })
		v.Sig = w.suite.Sign(n.key, v.AppendSigned(nil, n.voterSet.domain))
		w.run(took)
		n.do(func() {
			if err := n.Cast(v, Terms{}); !errors.Is(err, want) {
				t.Errorf("after %v: got %v", took, err)
			}
		})
		if w.run(time.Second); want == nil {
			w.expect(w.nodes, []string{took.String()}, 1)
		}
	}
}

func TestAVoteCastJustBeforeTheClockIsPutRightDeafensNobody(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 0, func(w *world) { w.nodes[0].Skew = time.Hour })
	n := w.nodes[0]
	n.do(func() {
		v, _ := n.Draft(n.self, []byte("untimely"), Terms{})
		_ = n.Cast(v, Terms{})
		n.Skew = 0
		n.env.SetClock(n.env.Now(), n.wall())
	})
	cast := w.vote(w.nodes, 10, 5*Window)
	w.run(time.Second)
	w.expect(w.nodes, cast, 1)
}

// The window holds 25,000 votes, and as many expire each second as are cast.
func TestANodeThatRestartsInAStormOutrunsTheWindow(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const rate = 5000
	w := newWorld(t, 8, 0, func(w *world) {
		for _, n := range w.nodes {
			n.up = 100 * mbit
		}
	})
	n, others := w.nodes[0], w.nodes[1:]
	w.vote(others, rate, 2*time.Second)
	n.Paused = true
	missed := w.vote(others, rate, 3*time.Second)
	w.Loss = 0.02
	n.Paused = false
	n.start()
	w.vote(others, rate, time.Second)
	w.run(2 * time.Second)
	if lost := slices.DeleteFunc(missed, func(data string) bool { return n.early[data] == 1 }); len(lost) > 0 {
		t.Errorf("%d votes of the last 3 s before the start never came", len(lost))
	}
}
