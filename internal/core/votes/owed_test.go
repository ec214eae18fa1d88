package votes

import (
	"math"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// slowStart restarts the last node, which stays unready. It returns the votes that the first cast just before, so many a second.
func slowStart(w *world, rate int) (n *node, early []string) {
	n = w.nodes[len(w.nodes)-1]
	n.Paused = true
	w.run(Window)
	early = w.vote(w.nodes[:1], rate, quickRestart)
	n.Paused, n.unready = false, true
	n.start()
	return n, early
}

// lag has the node get a processor only so often.
func (n *node) lag(late time.Duration) {
	n.late = late
	n.env.Every(5*time.Millisecond, func() {}) // so that its timers show it
}

// muteAll has every node answer polls and pass on no vote, or ends that.
func (w *world) muteAll(muted bool) {
	for _, n := range w.nodes {
		if n.filter = nil; muted {
			n.filter = mute
		}
	}
}

// countedLost returns how many votes the node's counters say that it never got.
func (n *node) countedLost() int {
	return n.counted("drop_vote_before_start") + n.counted("drop_vote_never_came") - n.counted("votes_regained")
}

// The voter is at its rate limit, so the node is owed more of its votes than that limit lets through at once.
func TestANodeThatIsSlowToJoinGetsEveryVoteSinceJustBeforeItsStart(t *testing.T) {
	t.Parallel()
	const rate = 100
	w := newWorld(t, 4, 0, func(w *world) { w.network.Limits.VotesPerSecond = rate })
	n, early := slowStart(w, rate)
	n.lag(2 * busyLag)
	n.reaches = func(*node) bool { return false }
	cast := w.vote(w.nodes[:1], rate, 15*time.Second)
	n.reaches, n.unready = nil, false
	cast = append(cast, w.vote(w.nodes[:1], rate, Window)...)
	w.run(countingTime)
	n.expectEarly(early)
	w.expect(w.nodes, cast, 1)
	if lost, limited := n.countedLost(), n.counted("drop_vote_rate_limit"); lost != 0 || limited != 0 {
		t.Errorf("it counts %d votes as lost, and dropped %d for their voter's limit", lost, limited)
	}
}

func TestASlowStartWithCPUToSpareLosesNoVoteFromJustBeforeIt(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 0)
	n, early := slowStart(w, 100)
	n.reaches = func(*node) bool { return false }
	w.vote(w.nodes[:1], 100, 15*time.Second)
	n.reaches, n.unready = nil, false
	w.run(countingTime)
	n.expectEarly(early)
}

func TestOwedVotesThatComeAfterTheyWereCountedAreRegainedAndNoOtherNodeCountsThem(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 0)
	n, _ := slowStart(w, 1)
	n.lag(2 * busyLag)
	w.run(time.Second)
	w.muteAll(true)
	var cast []string
	for range 50 {
		cast = append(cast, w.ballot(128))
		vote := w.nodes[0].sign(cast[len(cast)-1], n.wall())
		w.nodes[0].hear(w.nodes[1], batch(vote))
		w.nodes[1].hear(w.nodes[0], batch(vote))
	}
	w.run(retention - 3*time.Second)
	if lost := n.countedLost(); lost != len(cast) {
		t.Errorf("it lacks %d votes, and counts %d", len(cast), lost)
	}
	w.muteAll(false)
	w.run(countingTime)
	w.expect(w.nodes, cast, 1)
	for i, n := range w.nodes {
		if lost := n.countedLost(); lost != 0 {
			t.Errorf("node %d lacks no vote, and counts %d", i, lost)
		}
	}
}

func TestOwedVotesOfWhichANodeHearsLateAndThatNeverComeAreCounted(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 0)
	// The node starts just after a period has ended, so that only their slots can show the votes.
	ends := time.Duration((lastSlotOf(periodOf(w.nodes[0].window.now()>>slotBits)+2)+1)<<slotBits-w.nodes[0].window.now()) * time.Microsecond
	w.run(ends - Window - quickRestart + time.Millisecond)
	n, early := slowStart(w, 5)
	n.reaches = func(*node) bool { return false }
	w.run(2 * Window)
	n.reaches = nil
	w.muteAll(true)
	w.run(retention)
	n.expectCounted(early, "drop_vote_before_start")
}

func TestANodeThatStartsFetchesNoOwedVoteTwice(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 0, func(w *world) { w.nodes[5].down = 5 * mbit })
	n, early := slowStart(w, 1000)
	w.run(Window)
	n.expectEarly(early)
	if twice := n.counted("votes_duplicate"); twice > len(early)/100 {
		t.Errorf("%d of %d votes came twice", twice, len(early))
	}
}

func TestVotesAreKeptForStartingNodesOnlyInHalfOfTheMemory(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 0, func(w *world) { w.nodes[1].unready = true })
	window := w.nodes[1].window
	window.most = 200
	w.vote(w.nodes[:1], 100, retention)
	window.expire()
	if half := heldSeconds * window.most / 2; window.count > half || window.count < half*9/10 {
		t.Errorf("it keeps %d votes, with room for %d", window.count, half)
	}
	if again := w.nodes[0].counted("votes_served"); again > 0 {
		t.Errorf("it fetched %d votes that it had forgotten", again)
	}
}

func TestTheLongestTalliesFitInADatagram(t *testing.T) {
	t.Parallel()
	for slots, periods := range map[int]int{int(micros(retention)>>slotBits) + 1: pollPeriods, slotsBesidePage: pagePeriods} {
		tally := &wire.VoteTally{First: 1 << 36, FirstPeriod: 1 << 31, Ration: math.MaxUint16, Quiet: 1, Voters: make([]wire.Listing, askedVoters)}
		for range slots {
			tally.Slots = append(tally.Slots, wire.SlotSum{Count: 10_000})
		}
		for range periods {
			tally.Periods, tally.Digests = append(tally.Periods, 300_000), append(tally.Digests, 1)
		}
		if size := wire.Size(tally); size > wire.MaxMessage {
			t.Errorf("%d slots and %d periods take %d bytes", slots, periods, size)
		}
	}
}

func TestANodeIsOwedVotesFromAfterItsStartUnlessItCannotCatchUp(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		unready     bool
		late, after time.Duration
		delivered   int
	}{
		"ready":               {after: Window, delivered: 1},
		"lagging":             {late: 100 * time.Millisecond, after: Window, delivered: 1},
		"unready":             {unready: true, after: retention + Window, delivered: 1},
		"unready and lagging": {unready: true, late: 100 * time.Millisecond, after: retention + Window, delivered: 1},
		"ever unready":        {unready: true, late: 100 * time.Millisecond, after: longestJoin},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 3, 0)
			n, _ := slowStart(w, 1)
			n.lag(c.late)
			w.run(2 * time.Second)
			n.unready = c.unready
			w.run(c.after)
			n.reaches = func(*node) bool { return false }
			cast := w.vote(w.nodes[:1], 10, time.Second)
			w.run(2 * Window)
			n.reaches = nil
			w.run(Window)
			w.expect([]*node{n}, cast, c.delivered)
		})
	}
}

func TestARunningNodeThatIsCutOffIsOwedVotesWhateverItsLag(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		unready bool
		late    time.Duration
	}{
		"unready":                    {unready: true},
		"lagging":                    {late: 100 * time.Millisecond},
		"unready and lagging":        {unready: true, late: 100 * time.Millisecond},
		"unready and hardly lagging": {unready: true, late: busyLag / 2},
		"lagging heavily":            {late: 2 * rejoinLag},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 3, 0)
			n := w.nodes[2]
			n.lag(0)
			w.run(retention + Window)
			n.reaches = func(*node) bool { return false }
			cast := w.vote(w.nodes[:1], 10, time.Second)
			n.late, n.unready = c.late, c.unready
			w.run(2 * Window)
			n.reaches, n.late = nil, 0
			w.run(Window)
			w.expect([]*node{n}, cast, 1)
		})
	}
}
