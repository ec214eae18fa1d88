package votes

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// tellingTime is how long after a vote its loss is reported, at the latest, while peers answer.
const tellingTime = 30 * time.Second

// expectTold checks that the node lacks some votes, that reports cover the time of each, and that
// they count at least those for which none says that the number is unknown. It returns how many it lacks.
func (n *node) expectTold(cast []string) (lacking int) {
	n.w.t.Helper()
	silent, countable := 0, 0
	for _, data := range cast {
		if n.got[data]+n.early[data] > 0 {
			continue
		}
		lacking++
		covers := func(l Loss) bool { return l.From <= n.w.signed[data] && n.w.signed[data] <= l.To }
		if !slices.ContainsFunc(n.reports, covers) {
			silent++
		} else if !slices.ContainsFunc(n.reports, func(l Loss) bool { return l.Kind == Unknown && covers(l) }) {
			countable++
		}
	}
	if told := n.missed + n.missedEarly; lacking == 0 || silent > 0 || told < countable {
		n.w.t.Errorf("of %d lost votes no report covers %d, and readers were told of %d of %d others", lacking, silent, told, countable)
	}
	return lacking
}

func (w *world) expectNoExactCount() {
	w.t.Helper()
	for i, n := range w.nodes {
		if slices.ContainsFunc(n.reports, func(l Loss) bool { return l.Kind == Deferred }) {
			w.t.Errorf("node %d reports %+v", i, n.reports)
		}
	}
}

func TestASoundNetworkReportsNothing(t *testing.T) {
	t.Parallel()
	for name, make := range map[string]func(*testing.T) *world{
		"one node":   func(t *testing.T) *world { return newWorld(t, 1, 0) },
		"lossy":      func(t *testing.T) *world { return newWorld(t, 5, 0, func(w *world) { w.Loss = 0.01 }) },
		"many nodes": func(t *testing.T) *world { return newWorld(t, 2*pollSample, 1) },
		"a sentry and its validator": func(t *testing.T) *world {
			w := newWorld(t, 5, 0)
			w.nodes[0].hideBehind(w.nodes[1:2])
			return w
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := make(t)
			w.run(time.Minute)
			w.vote(w.nodes, 20, time.Minute)
			w.run(time.Minute)
			for i, n := range w.nodes {
				if len(n.reports) > 0 {
					t.Errorf("node %d reports %+v", i, n.reports)
				}
			}
		})
	}
}

// It claims votes that reached nobody else, as the last witness of a dead voter would.
func TestALyingPeerRaisesNoExactCount(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 0)
	cast := w.vote(w.nodes, 20, Window)
	liar := w.nodes[0]
	liar.window.census.merge(liar.window.census.latest, wire.VoterCount{Voter: tagOf(&w.nodes[1].self), Count: 1000})
	old := liar.sign("old", liar.wall().Add(-time.Minute))
	farOff := altered(old, "far off")
	farOff.Time = math.MaxUint64
	for _, n := range w.nodes[1:] {
		n.hear(liar, batch(old, farOff))
	}
	w.run(time.Minute)
	w.expect(w.nodes, cast, 1)
	w.expectNoExactCount()
	for _, loss := range w.nodes[1].reports {
		if loss.From > loss.To || loss.To > lastTime {
			t.Errorf("%+v has no time that an event can name", loss)
		}
	}
}

func TestDeferredVotesAreCountedExactly(t *testing.T) {
	t.Parallel()
	verdict := judge.NotYet
	w := newWorld(t, 4, 0, judgedBy(&verdict))
	n := w.nodes[1]
	cast := w.vote(w.nodes[2:], 100, 2*retention)
	verdict = judge.Accept
	w.run(2 * tellingTime)
	exact := 0
	for _, loss := range n.reports {
		if loss.Kind == Deferred {
			exact += loss.Votes
		}
	}
	if lacking := n.expectTold(cast); exact != lacking || n.missed != lacking {
		t.Errorf("%d votes are lost, and readers were told of %d, of which %d exactly", lacking, n.missed, exact)
	}
}

// Its counters take thousands of votes for lost that it delivers after all, or that come too late after peers have shown them.
func TestAStarvedNodeTellsOnlyOfTheVotesThatItLacks(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, starve := range map[string]func(*node){
		"slow to verify": func(n *node) { n.takes = map[env.Work]time.Duration{env.VerifyVotes: maxBatch * time.Second / 128} },
		"slow to wake":   func(n *node) { n.lag(3 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 4, 0)
			n := w.nodes[3]
			starve(n)
			cast, _ := w.votePatiently(w.nodes[:1], 300, 2*retention)
			n.takes, n.late = nil, 0
			w.run(2 * tellingTime)
			if lacking := n.lacks(cast); n.missed < lacking || n.missed > lacking+lacking/100 {
				t.Errorf("%d votes are lost, and readers were told of %d", lacking, n.missed)
			}
		})
	}
}

func TestAVoteThatComesAfterItWasToldAsLostIsNotToldAgain(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 0)
	n, other, voter := w.nodes[0], w.nodes[1], w.nodes[2]
	w.run(Window)
	had, lost := voter.sign("had", n.wall()), voter.sign("lost", n.wall())
	other.filter, voter.filter = mute, mute
	other.hear(voter, batch(had, lost))
	n.hear(voter, batch(had))
	w.run(tellingTime)
	n.hear(other, batch(lost, had))
	w.run(tellingTime)
	if n.missed != 1 {
		t.Errorf("one vote is lost, and readers were told of %d", n.missed)
	}
}

// All who had the votes have restarted by the time that the node hears of them again.
func TestALossThatNoPeerHasACountOfIsToldWithItsTime(t *testing.T) {
	t.Parallel()
	for _, cut := range []time.Duration{7, 10, 14, 40} {
		for _, hidden := range []bool{false, true} {
			w := newWorld(t, 5, 0)
			side, others := w.nodes[:1], w.nodes[2:]
			if hidden {
				side, others = w.nodes[:2], w.nodes[2:]
				w.nodes[0].hideBehind(w.nodes[1:2])
			}
			w.run(retention)
			w.part(side)
			cast := w.vote(others, 20, time.Second)
			w.run((cut - 1) * time.Second)
			for _, n := range w.nodes[len(side):] {
				n.start()
			}
			w.part(nil)
			w.run(2 * tellingTime)
			for _, n := range side {
				n.expectTold(cast)
			}
		}
	}
}

// Its peers then have only the totals of whole periods, which reach to before its first window and after its start.
func TestANodeThatStartsCutOffForLongTellsWhatItLacksOfItsFirstWindow(t *testing.T) {
	t.Parallel()
	for phase := range time.Duration(4) { // of the start in its period
		w, n, early := startedAndHealed(t, phase*time.Second, retention)
		w.run(2 * tellingTime)
		if lacking := n.expectTold(early); n.missed+n.missedEarly != lacking {
			t.Errorf("%d votes are lost, and a stream of the window is told of %d", lacking, n.missed+n.missedEarly)
		}
	}
}

// Half of the answers are then of an older page, and a node that sees no votes polls seldom.
func TestAnIdleNetworkReportsNoTimeAsUnknown(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 0)
	w.run(8 * pagePeriods * periodLength)
	expectNoReports(t, w.nodes)
}
