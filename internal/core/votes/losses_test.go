package votes

import (
	"crypto/ed25519"
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/lab/knownbug"
	"github.com/larkcast/larkcast/internal/lab/longtest"
	"github.com/larkcast/larkcast/internal/proto/ident"
	"github.com/larkcast/larkcast/internal/proto/network"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// countingTime is how long after a vote its loss is counted, at the latest.
const countingTime = 3 * Window

// expectCounted checks that a node lacks some votes, and that its counters show just as many.
func (n *node) expectCounted(votes []string, counter env.Counter) {
	n.w.t.Helper()
	lacking := 0
	for _, data := range votes {
		if n.got[data]+n.early[data] == 0 {
			lacking++
		}
	}
	counted, late := n.counted(counter)-n.counted("votes_regained"), n.counted("drop_vote_outside_window")
	if lacking == 0 || counted+late != lacking {
		n.w.t.Errorf("the node lacks %d of %d votes, and counts %d and %d that came late", lacking, len(votes), counted, late)
	}
}

// trickle is vote for voters that may refuse. It returns the votes that they accepted.
func (w *world) trickle(voters []*node, rate int, d time.Duration) (cast []string) {
	for i := range int(float64(rate) * d.Seconds()) {
		data := w.ballot(128)
		if voters[i%len(voters)].cast(data) == nil {
			cast = append(cast, data)
		}
		w.run(time.Second / time.Duration(rate))
	}
	return cast
}

func TestANodeCountsWhatItCannotFetchOfTheWindowBeforeItsStart(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, 0, func(w *world) { w.nodes[2].down = mbit })
	n := w.nodes[2]
	n.Paused = true
	w.run(Window)
	cast := w.vote(w.nodes[:1], 1000, 3*time.Second)
	n.Paused = false
	n.start()
	w.run(countingTime)
	n.expectCounted(cast, "drop_vote_before_start")
}

// absences are the ways in which a running node is away.
var absences = map[string]func(n *node, away bool){
	"paused":  func(n *node, away bool) { n.Paused = away },
	"cut off": func(n *node, away bool) { n.reaches = func(*node) bool { return !away } },
}

func TestANodeThatIsAwayForLittleMoreThanTheWindowLosesNoVote(t *testing.T) {
	t.Parallel()
	for name, leave := range absences {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 4, 0)
			n, others := w.nodes[0], w.nodes[1:]
			cast := w.vote(others, 20, time.Second)
			leave(n, true)
			cast = append(cast, w.vote(others, 20, 7*time.Second)...)
			leave(n, false)
			n.do(func() {})
			w.run(countingTime)
			w.expect(w.nodes, cast, 1)
			if lost := w.counted("drop_vote_never_came"); lost > 0 {
				t.Errorf("%d votes are counted as lost", lost)
			}
			n.hear(others[0], batch(others[0].sign("stale", n.wall().Add(-Window-time.Second))))
			w.run(time.Second)
			w.expect(w.nodes, []string{"stale"}, 0)
		})
	}
}

func TestVotesThatPassWhileANodeIsAwayAreCounted(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, leave := range absences {
		for _, span := range []time.Duration{22 * time.Second, 30 * time.Second, 10 * time.Minute} {
			t.Run(name+","+span.String(), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, 4, 0)
				n, others := w.nodes[0], w.nodes[1:]
				cast := w.vote(others, 20, time.Second)
				leave(n, true)
				cast = append(cast, w.vote(others, 20, span)...)
				leave(n, false)
				n.do(func() {})
				cast = append(cast, w.vote(others, 20, time.Second)...)
				w.run(countingTime + span/10)
				n.expectCounted(cast, "drop_vote_never_came")
				if all := w.counted("drop_vote_never_came"); all != n.counted("drop_vote_never_came") {
					t.Errorf("nodes that lack nothing count losses: %d in all", all)
				}
			})
		}
	}
}

// The socket of a paused process keeps all that is sent to it, and so every try of a vote.
func TestAPausedNodeCountsEachVoteThatWaitedInItsSocketOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 0)
	n, voter := w.nodes[0], w.nodes[1]
	w.run(Window)
	var socket []wire.Message
	voter.filter = func(m wire.Message) wire.Message {
		socket = append(socket, m)
		return m
	}
	n.Paused = true
	cast := w.trickle(w.nodes[1:], 100, retention+time.Second)
	n.Paused = false
	voter.filter = nil
	for _, m := range socket {
		n.hear(voter, m)
	}
	w.run(countingTime)
	n.expectCounted(cast, "drop_vote_never_came")
}

func TestAQuestionWhoseAnswerWasLostDoesNotTakeAnEarlierPage(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 0)
	n, other := w.nodes[0], w.nodes[1]
	w.run(time.Minute)
	_, end := n.window.periods()
	period, voter := end-2, tagOf(&other.self)
	n.intake.losses.ask(n.view[other], period, voter+1, true)
	n.intake.losses.ask(n.view[other], period, 0, true)
	n.hear(other, &wire.VoteCensus{Period: period, Voters: []wire.VoterCount{{Voter: voter, Count: 9}}, Next: voter + 1})
	if counted := n.counted("drop_vote_never_came"); counted != 9 {
		t.Errorf("it counts %d of the first page's 9 votes", counted)
	}
}

func TestAVotersOwnLostVotesDoNotHideThoseThatItMissed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 0)
	n, others := w.nodes[0], w.nodes[1:]
	w.vote(w.nodes, 20, time.Second)
	n.reaches = func(*node) bool { return false }
	var cast []string
	for range 100 {
		w.trickle(w.nodes[:1], 20, time.Second/20)
		cast = append(cast, w.vote(others, 20, time.Second/10)...)
	}
	w.run(2 * Window)
	n.reaches = nil
	w.run(countingTime)
	n.expectCounted(cast, "drop_vote_never_came")
}

// Polls are answered, but no vote passes either way, as on a link that is far too slow.
func TestTheLostVotesOfAVoterThatIsHeardDoNotHideThoseThatItMissed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 0)
	n, other := w.nodes[0], w.nodes[1]
	w.run(Window)
	for _, each := range w.nodes {
		each.filter = mute
	}
	var cast []string
	for range 3 {
		cast = append(cast, w.ballot(128))
		other.hear(n, batch(other.sign(cast[len(cast)-1], other.wall())))
	}
	w.vote(w.nodes[:1], 1, time.Second)
	w.run(countingTime)
	n.expectCounted(cast, "drop_vote_never_came")
}

func TestTheSideOfAPartitionThatHasNoVoterCountsWhatItMissed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 0)
	w.part(w.nodes[:2])
	cast := w.trickle(w.nodes[2:], 20, 30*time.Second)
	w.part(nil)
	w.run(countingTime)
	w.nodes[0].expectCounted(cast, "drop_vote_never_came")
}

// The two sides had as many votes, but not the same ones.
func TestBothSidesOfAPartitionCountEachOthersVotes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 6, 0)
	w.part(w.nodes[:3])
	cast := w.trickle(w.nodes, 20, 30*time.Second)
	w.part(nil)
	w.run(countingTime)
	for _, n := range w.nodes {
		n.expectCounted(cast, "drop_vote_never_came")
	}
}

func TestAPartitionOfManyVotersIsCountedOverLossyLinks(t *testing.T) {
	t.Parallel()
	const voters = 3 * pageRows
	var absent []*node
	w := newWorld(t, 4, 0, func(w *world) {
		var keys []ident.Key
		for i := range voters {
			key := ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint64(make([]byte, 24), uint64(100+i)))
			absent = append(absent, &node{w: w, key: key, self: ident.KeyOf(key)})
			keys = append(keys, ident.KeyOf(key))
		}
		w.network = network.New("test", 3, nil, keys)
	})
	w.part(w.nodes[:2])
	var cast []string
	for i := range 8 * voters {
		side := w.nodes[i%2*2:]
		cast = append(cast, w.ballot(128))
		vote := absent[i%voters].sign(cast[i], side[0].wall())
		side[0].hear(side[1], batch(vote))
		side[1].hear(side[0], batch(vote))
		w.run(5 * time.Millisecond)
	}
	w.run(2 * Window)
	w.part(nil)
	w.Loss = 0.05
	w.run(2 * countingTime)
	for _, n := range w.nodes {
		n.expectCounted(cast, "drop_vote_never_came")
	}
	asked := 0
	w.nodes[0].filter = func(m wire.Message) wire.Message {
		if m.Type() == wire.TypeVoteCensusWant {
			asked++
		}
		return m
	}
	w.run(countingTime)
	if asked > 0 {
		t.Errorf("a node that has counted its losses asks %d more questions", asked)
	}
}

func TestAFalseCensusAddsNoMoreThanTheNetworkCouldHaveCarried(t *testing.T) {
	t.Parallel()
	const ran = time.Minute
	w := newWorld(t, 4, 0)
	n, liar := w.nodes[0], w.nodes[1]
	w.run(ran)
	for age := range uint64(200) {
		lie := &wire.VoteCensus{Period: periodOf(n.window.now()>>slotBits) + 100 - age}
		for _, voter := range w.nodes {
			tag := tagOf(&voter.self)
			lie.Voters = append(lie.Voters, wire.VoterCount{Voter: tag, Count: math.MaxUint16}, wire.VoterCount{Voter: tag + 1, Count: 1})
		}
		n.hear(liar, &wire.VoteTally{FirstPeriod: lie.Period, Periods: []uint32{0}, Digests: []uint32{1}})
		n.hear(liar, lie)
		n.hear(liar, lie)
	}
	counted := n.counted("drop_vote_never_came") + n.counted("drop_vote_before_start")
	if counted == 0 || counted > capacity*int(ran.Seconds()) || n.window.census.rows > len(w.nodes)*15 {
		t.Errorf("%d votes are counted, in %d rows", counted, n.window.census.rows)
	}
}

func TestACensusThatNobodyAskedForIsNotRead(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 0)
	n, liar := w.nodes[0], w.nodes[1]
	w.run(time.Minute)
	_, end := n.window.periods()
	n.hear(liar, &wire.VoteCensus{Period: end - 2, Voters: []wire.VoterCount{{Voter: tagOf(&liar.self), Count: 9}}})
	if n.window.census.rows > 0 {
		t.Error("it has added a row")
	}
}

func TestTheCensusIsBounded(t *testing.T) {
	t.Parallel()
	for _, voters := range []uint32{1, 100} {
		var c census
		for period := range uint64(2 * keptPeriods) {
			for voter := range voters {
				c.row(c.sheet(period), voter)
			}
		}
		rows := 0
		for _, s := range c.sheets {
			rows += len(s.rows)
		}
		if rows != c.rows || rows > keptRows || len(c.sheets) > keptPeriods+2*pagePeriods {
			t.Errorf("%d voters leave %d rows in %d sheets, and %d are on the books", voters, rows, len(c.sheets), c.rows)
		}
	}
}

// They are shed at the first hop, so no other node's tally shows them.
func TestAVoterCountsItsVotesThatAreShed(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 0)
	voter := w.nodes[0]
	w.vote(w.nodes[:1], 1000, 2*time.Second)
	w.run(time.Second)
	w.clock.Every(time.Millisecond, func() {
		for _, n := range w.nodes[1:] { // the voter has yet to find out
			n.load.ceiling = 0
		}
	})
	w.run(time.Millisecond)
	cast := w.trickle(w.nodes[:1], 1000, time.Second)
	w.run(countingTime)
	lost := len(slices.DeleteFunc(cast, func(data string) bool { return w.nodes[1].got[data] > 0 }))
	counted := voter.givenUp()
	if lost == 0 || counted < lost {
		t.Errorf("%d votes were lost, and their voter counts %d", lost, counted)
	}
}

func TestAFalsePastAddsNoMoreThanTheNetworkCouldHaveCarried(t *testing.T) {
	t.Parallel()
	const ran = time.Minute
	w := newWorld(t, 2, 0)
	n, liar := w.nodes[0], w.nodes[1]
	w.run(ran)
	lie := &wire.VoteTally{FirstPeriod: periodOf(n.window.now()>>slotBits) - 100}
	for range 200 {
		lie.Periods = append(lie.Periods, 1<<31)
	}
	for range 10 {
		n.hear(liar, lie)
	}
	counted := n.counted("drop_vote_never_came") + n.counted("drop_vote_before_start")
	if counted == 0 || counted > capacity*int(ran.Seconds()) {
		t.Errorf("%d votes are counted", counted)
	}
}

// part cuts some nodes off from all the others, and heals any earlier partition.
func (w *world) part(side []*node) {
	for _, n := range w.nodes {
		n.reaches = nil
	}
	for _, n := range side {
		n.reaches = func(other *node) bool { return slices.Contains(side, other) }
	}
}

// The voter's link fails just before its process does. Its next run knows only how many votes it owed.
func TestVotesThatDieWithTheirVoterAreCounted(t *testing.T) {
	t.Parallel()
	dieWithVotes(t, true)
}

// That number is not synced, so a power loss can take it, as a lost disk does.
func TestVotesThatDieWithTheirVotersRecordAreCounted(t *testing.T) {
	knownbug.Expect(t, "died with their voter")
	dieWithVotes(t, false)
}

func dieWithVotes(t *testing.T, keepsRecord bool) {
	w := newWorld(t, 4, 0)
	voter := w.nodes[0]
	w.vote(w.nodes[:1], 20, time.Second)
	w.run(time.Second)
	w.part(w.nodes[:1])
	accepted := w.trickle(w.nodes[:1], 20, time.Second/2)
	counted := voter.givenUp()
	voter.Paused = true
	w.part(nil)
	w.run(time.Second)
	voter.Paused = false
	if !keepsRecord {
		voter.Votes = nil
	}
	voter.start()
	w.run(countingTime)
	lost := len(slices.DeleteFunc(accepted, func(data string) bool { return w.nodes[1].got[data] > 0 }))
	for _, counter := range []env.Counter{"drop_vote_unacknowledged", "drop_vote_never_came", "drop_vote_before_start"} {
		counted += w.counted(counter)
	}
	if counted < lost {
		t.Errorf("%d accepted votes died with their voter, and all nodes together count %d", lost, counted)
	}
}

// Each node hears only the two beside it, and no vote gets past a second one. So most never meet a node that had the votes.
func TestVotesThatReachedFewNodesAreCountedByAll(t *testing.T) {
	t.Parallel()
	w := newWorld(t, pollSample+4, 0)
	w.run(Window)
	for i, n := range w.nodes {
		n.reaches = func(other *node) bool { return slices.Contains(w.nodes[max(i-1, 0):min(i+2, len(w.nodes))], other) }
		n.filter = mute
	}
	var cast []string
	for _, voter := range []*node{w.nodes[0], w.nodes[5], w.nodes[0]} {
		cast = append(cast, w.ballot(128))
		voter.hear(w.nodes[1], batch(voter.sign(cast[len(cast)-1], voter.wall())))
	}
	w.run(4 * countingTime)
	for _, n := range w.nodes {
		n.expectCounted(cast, "drop_vote_never_came")
	}
}

// A slow node behind NAT is seldom polled, and its totals show nothing to peers that have more votes.
func TestTheLostVotesOfAVoterThatNobodyPollsAreCounted(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 0)
	n, voter := w.nodes[0], w.nodes[1]
	w.run(Window)
	n.filter = func(m wire.Message) wire.Message {
		if tally, ok := m.(*wire.VoteTally); ok && tally.Poll {
			return nil
		}
		return mute(m)
	}
	voter.filter = mute
	n.hear(voter, batch(n.sign("one", n.wall()), n.sign("two", n.wall())))
	cast := w.vote(w.nodes[1:], 1, time.Second)
	w.run(countingTime)
	n.expectCounted(cast, "drop_vote_never_came")
}

func TestAbsence_OfHalfAMinuteLosesNoVote(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "were not delivered")
	w := newWorld(t, 4, 0)
	n := w.nodes[0]
	n.Paused = true
	cast := w.vote(w.nodes[1:], 20, 30*time.Second)
	n.Paused = false
	n.do(func() {})
	w.run(countingTime)
	w.expect(w.nodes, cast, 1)
}
