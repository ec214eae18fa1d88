package votes

import (
	"runtime"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/judge"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// stall has the node's next batch take some time, and the later ones none.
func (n *node) stall(voter *node, d time.Duration) {
	n.takes = map[env.Work]time.Duration{env.VerifyVotes: d}
	n.hear(voter, batch(voter.sign("stalls", voter.wall())))
	n.w.run(200 * time.Millisecond)
	n.takes = nil
}

// pile gives the node so many votes in each second, which their voter does not hold itself.
func (n *node) pile(voter *node, perSecond, seconds int) (cast []string) {
	for range seconds {
		var votes []*wire.Vote
		for range perSecond {
			cast = append(cast, n.w.ballot(16))
			votes = append(votes, voter.sign(cast[len(cast)-1], voter.wall()))
		}
		n.hear(voter, batch(votes...))
		n.hear(voter, batch(votes[0]))
		n.w.run(time.Second)
	}
	return cast
}

func TestALongBacklogIsCountedInTimeAndThenDelivered(t *testing.T) {
	t.Parallel()
	const perSecond = 400
	w := newWorld(t, 2, 0)
	n, voter := w.nodes[0], w.nodes[1]
	w.run(2 * retention)
	// The backlog is worked off far faster than either limit allows.
	n.voterSet.limit, n.load.rationing.capacity = 1.5*perSecond, 2.5*perSecond
	n.stall(voter, 17*time.Second)
	cast := n.pile(voter, perSecond, 16)
	if counted := n.counted("drop_vote_no_time"); len(n.got) > 0 || counted < 7*perSecond || counted > 8*perSecond {
		t.Errorf("after 16 s, %d votes are delivered and %d counted", len(n.got), counted)
	}
	for range 50 {
		if w.run(100 * time.Millisecond); n.load.excess >= shedSeconds*n.load.rationing.capacity {
			t.Fatal("the node took its backlog for an overload of the network")
		}
	}
	w.run(countingTime)
	w.expect(w.nodes[:1], cast, 1)
	if lost := n.counted("drop_vote_no_time") + n.counted("drop_vote_never_came") - n.counted("votes_regained"); lost != 0 {
		t.Errorf("%d votes count as lost", lost)
	}
}

func TestVotesThatOutwaitTheRetentionAreCountedOnce(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 0)
	n, voter := w.nodes[0], w.nodes[1]
	w.run(2 * retention)
	n.stall(voter, 30*time.Second)
	due := 1 + len(n.pile(voter, 100, 29))
	w.run(countingTime)
	lost := n.counted("drop_vote_no_time") + n.counted("drop_vote_never_came") - n.counted("votes_regained")
	if len(n.got) < 1600 || len(n.got) > 1800 || len(n.got)+lost != due {
		t.Errorf("of %d votes %d were delivered and %d count as lost", due, len(n.got), lost)
	}
}

func TestABacklogOfLargeVotesIsBoundedInBytes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 0)
	n, voter := w.nodes[0], w.nodes[1]
	large, q := voter.sign(w.ballot(MaxSize), voter.wall()), &n.intake.queues[leaf]
	for range maxBacklogged {
		n.Handle(n.view[voter], batch(large))
	}
	if len(q.entries)*MaxSize != maxBackloggedBytes || n.counted("drop_vote_check_queue_full") != 1 {
		t.Errorf("%d votes wait, and %d are counted", len(q.entries), n.counted("drop_vote_check_queue_full"))
	}
}

func TestAStarvedNodeFetchesBesideItsBacklogJustWhatThePushMissed(t *testing.T) {
	t.Parallel()
	w, n, voter := laggard(t)
	w.run(retention)
	n.takes = map[env.Work]time.Duration{env.VerifyVotes: time.Second, env.VerifyBackground: time.Second}
	n.storm(voter, 5*time.Second)
	n.do(func() { n.BlockArrived(2 * slowBlock) })
	w.run(200 * time.Millisecond) // to the next slot
	pushed, missed := voter.sign("pushed", voter.wall()), voter.sign("missed", voter.wall())
	voter.hear(n, batch(pushed, missed))
	n.hear(voter, batch(pushed))
	w.run(200 * time.Millisecond)
	n.storm(voter, Window+grace)
	n.takes = nil
	w.run(Window)
	w.expect(w.nodes, []string{"pushed", "missed"}, 1)
	if served := voter.counted("votes_served"); served != 1 {
		t.Errorf("%d votes were fetched", served)
	}
}

func TestBacklog_VotesThatWaitAreNotFetchedOnceTheyAreCounted(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 0)
	n := w.nodes[3]
	w.run(2 * retention)
	n.stall(w.nodes[0], 15*time.Second)
	cast := w.vote(w.nodes[:3], 100, 14*time.Second)
	w.run(Window)
	w.expect(w.nodes, cast, 1)
	served := 0
	for _, other := range w.nodes[:3] {
		served += other.counted("votes_served")
	}
	if counted := n.counted("drop_vote_no_time"); counted < len(cast)/3 || served > counted/10 {
		t.Errorf("%d votes were counted while they waited, and %d were fetched", counted, served)
	}
}

func TestBacklog_ItIsVerifiedInLargeBatchesAsFarAsTheyStayShort(t *testing.T) {
	t.Parallel()
	const votes = 3 * largestBatch
	for perVote, batch := range map[time.Duration]int{longestJob / largestBatch: largestBatch, longestJob / 2000: 2000, time.Millisecond: maxBatch} {
		asked := 0
		w := newWorld(t, 2, 0, pushOnly)
		n, voter := w.nodes[0], w.nodes[1]
		n.intake.judge = func(votes []*wire.Vote) []judge.Verdict {
			asked = max(asked, len(votes))
			return judge.Each(func(v *wire.Vote) judge.Verdict {
				return []judge.Verdict{judge.Accept, judge.Reject}[min(1, v.ShortID()%7)]
			})(votes)
		}
		n.voterSet.limit, n.perVote = votes, perVote
		var all []*wire.Vote
		for range votes {
			all = append(all, voter.sign(w.ballot(16), voter.wall()))
		}
		n.hear(voter, &wire.VoteBatch{Votes: all})
		w.run(retention)
		if want := 1 + (votes-maxBatch+batch-1)/batch; n.jobs != want || asked != maxBatch {
			t.Errorf("at %v a vote there were %d jobs, not %d, and the judge was asked about %d at once", perVote, n.jobs, want, asked)
		}
		for _, v := range all {
			if accepted := v.ShortID()%7 == 0; accepted != (n.got[string(v.Data)] == 1) {
				t.Fatalf("at %v a vote, one got another's verdict", perVote)
			}
		}
	}
}

func TestBacklog_OneThatComesWithEachBlockTakesNoFreshMemory(t *testing.T) {
	s := newStorm(t, 50, func(w *world) { w.suite = trusting{} })
	s.intake.deliver = func(*wire.Vote, bool) {}
	bytesForEach := func(pause time.Duration) float64 {
		datagrams := s.datagrams(3 * time.Second)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for nth, datagram := range datagrams {
			s.takes = nil
			if nth < 300 {
				s.takes = map[env.Work]time.Duration{env.VerifyVotes: pause}
			}
			s.arrive(datagram, 1)
		}
		runtime.ReadMemStats(&after)
		return float64(after.TotalAlloc-before.TotalAlloc) / float64(len(datagrams)*stormBatch)
	}
	bytesForEach(0)
	calm := bytesForEach(0)
	bytesForEach(maxPause)
	if paused := bytesForEach(maxPause); paused > 1.1*calm {
		t.Errorf("a vote takes %.0f bytes, and %.0f without pauses", paused, calm)
	}
}

func TestBacklog_ItsMemoryIsGivenBack(t *testing.T) {
	s := newStorm(t, 50, func(w *world) { w.suite = trusting{} })
	s.intake.deliver = func(*wire.Vote, bool) {}
	heapAfter := func(stall time.Duration) float64 {
		s.takes = map[env.Work]time.Duration{env.VerifyVotes: stall}
		for nth, datagram := range s.datagrams(12 * time.Second) {
			if s.arrive(datagram, 1); nth == 100 {
				s.takes = nil
			}
		}
		for range 2 * retention / time.Millisecond {
			s.arrive(nil, 0)
		}
		return heapBytes()
	}
	const fingerprints = 12 * 5000 * 5 // bytes
	if before, after := heapAfter(0), heapAfter(11*time.Second); after-before > fingerprints {
		t.Errorf("a backlog left %.0f KB more", (after-before)/1000)
	}
	runtime.KeepAlive(s)
}
