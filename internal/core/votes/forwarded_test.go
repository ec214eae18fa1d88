package votes

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// castCutOff has the first node accept votes that reach nobody, while others vote too. It returns both once peers have forgotten them.
func (w *world) castCutOff(others []*node) (own, theirs []string) {
	w.vote(others, 50, retention+Window)
	w.part(w.nodes[:1])
	for range 10 {
		if data := w.ballot(128); w.nodes[0].cast(data) == nil {
			own = append(own, data)
		}
		theirs = append(theirs, w.vote(others, 100, 100*time.Millisecond)...)
	}
	if len(own) == 0 {
		w.t.Fatal("no vote was accepted")
	}
	return own, append(theirs, w.vote(others, 50, retention+2*Window)...)
}

// The voter has one contact, and each node that restarts has only the next.
func TestAVotersCountPassesThroughNodesThatHaveRestarted(t *testing.T) {
	t.Parallel()
	for hops := 1; hops <= 3; hops++ {
		t.Run(fmt.Sprint(hops), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, hops+4, 0)
			restarted, others := w.nodes[1:1+hops], w.nodes[1+hops:]
			own, _ := w.castCutOff(others)
			w.run(2 * Window)
			for range 2 { // the first run takes the count to nobody but the voter
				w.part(w.nodes[:1+hops])
				for _, n := range restarted {
					n.start()
					n.reports, n.missed, n.missedEarly = nil, 0, 0
				}
				w.run(tellingTime)
			}
			w.part(nil)
			for i, n := range w.nodes {
				n.Contacts = slices.DeleteFunc(n.Contacts, func(p *peer.Peer) bool {
					j := slices.Index(w.nodes, p.Session.(*node))
					return min(i, j) < hops && max(i, j)-min(i, j) > 1 || j == 0 // nobody polls the voter
				})
			}
			w.run(3 * tellingTime)
			for i, n := range others {
				if n.missed != len(own) {
					t.Errorf("%d votes were lost, and node %d told its readers of %d", len(own), i, n.missed)
				}
			}
			for _, n := range restarted {
				if told := n.missed + n.missedEarly; told > 0 {
					t.Errorf("a node told its readers of %d votes from before its start", told)
				}
			}
			w.expectNoExactCount()
		})
	}
}

// The validator is paused, so it has yet to report the time when its own count comes back to it.
func TestAForwardedCountVouchesForNothing(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 0)
	validator := w.nodes[0]
	validator.hideBehind(w.nodes[1:2])
	w.run(retention + Window)
	w.part(w.nodes[:1])
	if err := validator.cast("own"); err != nil {
		t.Fatal(err)
	}
	theirs := w.vote(w.nodes[2:], 10, 100*time.Millisecond)
	w.run(Window + time.Second)
	validator.Paused = true
	w.run(3 * retention)
	for _, n := range w.nodes[1:] {
		n.start()
	}
	validator.hideBehind(w.nodes[1:2])
	w.part(nil)
	validator.Paused = false
	validator.Wake()
	sentry, period := w.nodes[1], periodOf(w.signed["own"]>>slotBits)
	if !w.clock.RunUntil(Window, func() bool { return sentry.window.forwarded.sheet(period).digest != 0 }) {
		t.Fatal("the sentry forwards no count")
	}
	poll := &wire.VoteTally{Poll: true, First: sentry.recovery.ripeEnd()}
	sentry.window.forwarded.show(poll, period)
	validator.hear(sentry, poll)
	w.run(2 * tellingTime)
	validator.expectTold(theirs)
}

func TestALiarAboutTheTimeBeforeTheStartFillsNoTableAndRaisesNoCount(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 0)
	n, liar := w.nodes[0], w.nodes[1]
	period, _ := n.window.periods()
	period -= 2 * recentPeriods
	liar.filter = func(m wire.Message) wire.Message {
		switch m := m.(type) {
		case *wire.VoteTally:
			if m.Poll {
				period -= pollPeriods
				return &wire.VoteTally{Poll: true, First: m.First, FirstPeriod: period, Periods: []uint32{9, 9, 9, 9}, Digests: []uint32{1, 2, 3, 4}}
			}
		case *wire.VoteCensus:
			return &wire.VoteCensus{Period: m.Period, Digest: 1, Voters: []wire.VoterCount{{Voter: tagOf(&liar.self), Count: 9}}}
		}
		return m
	}
	w.vote(w.nodes[2:], 5, 3*time.Minute)
	if f := &n.window.forwarded; len(f.order) != pagePeriods || len(f.censuses) != pagePeriods {
		t.Errorf("%d periods are forwarded, with %d censuses", len(f.order), len(f.censuses))
	}
	if len(n.reports) > 0 {
		t.Errorf("readers were told %+v", n.reports)
	}
}

// restartCutOffSentry has the only sentry acknowledge votes while it is cut off from everyone else, and die some time later.
func restartCutOffSentry(t *testing.T, lives time.Duration) {
	w := newWorld(t, 5, 0)
	validator, sentry, n := w.nodes[0], w.nodes[1], w.nodes[2]
	validator.hideBehind(w.nodes[1:2])
	w.vote(w.nodes[3:], 50, retention+Window)
	w.part(w.nodes[:2])
	cast := w.vote(w.nodes[:1], 10, time.Second)
	w.vote(w.nodes[3:], 50, lives)
	sentry.Paused = true
	w.vote(w.nodes[3:], 50, retention+2*Window)
	sentry.Paused = false
	sentry.start()
	w.part(nil)
	validator.hideBehind(w.nodes[1:2])
	w.run(2 * tellingTime)
	if lost := n.lacks(cast); lost == 0 || n.missed != lost {
		t.Errorf("after %v, %d votes were lost, and readers were told of %d", lives, lost, n.missed)
	}
}

func TestVotesThatDieWithTheOnlySentryAreReported(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, lives := range []time.Duration{0, Window, 2 * Window, 3 * Window, retention, 2 * retention, 6 * retention} {
		restartCutOffSentry(t, lives)
	}
}

// The contacts vouch for the voter's periods, so it has nothing to recall until it meets the others.
func TestVotesThatDieWithTheContactsOnTheirSideOfACutAreReported(t *testing.T) {
	t.Parallel()
	for _, othersRate := range []int{0, 10, 50} {
		w := newWorld(t, 7, 0)
		voter, contacts, others := w.nodes[0], w.nodes[1:3], w.nodes[3:]
		w.run(retention + Window)
		w.part(w.nodes[:3])
		var cast []string
		for range 20 {
			cast = append(cast, w.vote(w.nodes[:1], 100, 100*time.Millisecond)...)
			w.vote(others, 10*othersRate, 100*time.Millisecond)
		}
		w.run(3 * retention)
		for _, n := range contacts {
			n.start()
		}
		for _, n := range w.nodes[1:] { // nobody polls the voter, as behind NAT
			n.Contacts = slices.DeleteFunc(n.Contacts, func(p *peer.Peer) bool { return p == n.view[voter] })
		}
		w.part(nil)
		w.run(tellingTime)
		for _, n := range others {
			if lost := n.expectTold(cast); lost != len(cast) || n.missed != lost {
				t.Errorf("%d votes were lost, and readers were told of %d", lost, n.missed)
			}
		}
	}
}

// loseContacts cuts a voter off with its only contacts, which vouch for its votes. They then restart, and join the rest.
func loseContacts(t *testing.T, othersRate int, narrow bool) {
	w := newWorld(t, 9, 0)
	voter, contacts, others := w.nodes[0], w.nodes[1:1+holdersEach], w.nodes[1+holdersEach:]
	voter.Contacts = slices.DeleteFunc(voter.Contacts, func(p *peer.Peer) bool { return slices.Contains(others, p.Session.(*node)) })
	strangers := func(nodes []*node) { // nobody polls the voter, as behind NAT
		for _, n := range nodes {
			n.Contacts = slices.DeleteFunc(n.Contacts, func(p *peer.Peer) bool { return p == n.view[voter] })
		}
	}
	strangers(w.nodes[1:])
	if narrow {
		voter.up = 100 * mbit
		voter.read()
	}
	if w.run(retention + Window); voter.window.narrow() != narrow {
		t.Fatalf("the voter takes %q", voter.window.groups)
	}
	w.part(w.nodes[:1+holdersEach])
	var cast []string
	for range 20 {
		cast = append(cast, w.vote(w.nodes[:1], 100, 100*time.Millisecond)...)
		w.vote(others, 10*othersRate, 100*time.Millisecond)
	}
	w.run(3 * retention)
	for _, n := range contacts {
		n.start()
		strangers([]*node{n})
		voter.do(func() { voter.Renewed(voter.view[n]) })
	}
	w.part(nil)
	w.run(3 * tellingTime)
	for _, n := range others {
		if lost := n.lacks(cast); lost != len(cast) || n.missed != lost {
			t.Errorf("%d votes were lost, and readers were told of %d", lost, n.missed)
		}
	}
}

func TestAVoterWhoseContactsHaveAllRestartedTellsOfItsLostVotes(t *testing.T) {
	t.Parallel()
	for _, othersRate := range []int{0, 10, 50} {
		loseContacts(t, othersRate, false)
	}
}

func TestANarrowVoterWhoseContactsHaveAllRestartedTellsOfItsLostVotes(t *testing.T) {
	t.Parallel()
	loseContacts(t, 10, true)
}
