package votes

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/store"
	"github.com/larkcast/larkcast/internal/store/storetest"
	"github.com/larkcast/larkcast/internal/wire"
)

const day = 24 * time.Hour

// pair returns a voter and a listener.
func pair(t *testing.T) (w *world, voter []*node, n *node) {
	w = newWorld(t, 2, 0)
	return w, w.nodes[:1], w.nodes[1]
}

func TestEveryDeliveredVoteIsCoveredAfterAPowerLoss(t *testing.T) {
	w, voter, n := pair(t)
	n.sync = 1500 * time.Millisecond
	deliver := n.Deliver
	n.Deliver = func(v *wire.Vote) {
		if onDisk := spans(storetest.Open(t, n.disk.AfterPowerLoss(w.rand)).Lease().Spans()); !onDisk.contains(v.Time) {
			t.Fatalf("a vote of %d was delivered with %v on disk", v.Time, onDisk)
		}
		deliver(v)
	}
	cast := w.vote(voter, 20, 6*time.Second)
	w.run(Window)
	w.expect(w.nodes, cast, 1)
}

func TestOnlyTheFirstVotesWaitForASlowDiskAndAnIdleNodeDoesNotSync(t *testing.T) {
	w, voter, n := pair(t)
	n.sync = 400 * time.Millisecond
	w.vote(voter, 20, time.Second)
	waited, syncs := n.counted("votes_awaited_disk"), n.disk.Syncs()
	w.vote(voter, 20, 10*time.Second)
	w.run(time.Second)
	if more, renewals := n.counted("votes_awaited_disk")-waited, n.disk.Syncs()-syncs; waited == 0 || more > 0 || renewals > 11 {
		t.Fatalf("%d votes waited at first and %d later, with %d renewals in 10 s", waited, more, renewals)
	}
	syncs = n.disk.Syncs()
	if w.run(time.Minute); n.disk.Syncs() != syncs {
		t.Fatalf("an idle node synced %d times", n.disk.Syncs()-syncs)
	}
}

func TestAFailingDiskHoldsUpDeliveryAndNotRelaying(t *testing.T) {
	w := newWorld(t, 3, 0, pushOnly)
	voter, relay := w.nodes[0], w.nodes[1]
	relay.disk.FailSyncs(1 << 20)
	hand := func(data string) []string {
		relay.hear(voter, &wire.VoteHandoff{Passes: maxPasses, Votes: []*wire.Vote{voter.sign(data, voter.wall())}})
		w.run(time.Second)
		w.expect(w.nodes[2:], []string{data}, 1)
		w.expect(w.nodes[1:2], []string{data}, 0)
		return []string{data}
	}
	old := hand("old")
	w.run(uncoveredAge)
	recent := hand("recent")
	if relay.Status().DiskErr == nil || relay.counted("drop_vote_disk") != 1 {
		t.Fatalf("%d drops, and the status %+v", relay.counted("drop_vote_disk"), relay.Status())
	}
	relay.disk.FailSyncs(0)
	w.run(time.Second)
	w.expect(w.nodes[1:2], old, 0)
	w.expect(w.nodes[1:2], recent, 1)
	if err := relay.Status().DiskErr; err != nil {
		t.Fatal(err)
	}
}

func TestVotesThatWaitForTheDiskAreBounded(t *testing.T) {
	w, voter, n := pair(t)
	n.sync = time.Second
	vote := voter[0].sign("many", voter[0].wall())
	n.do(func() {
		for range maxUncovered + 5 {
			n.lease.pass(vote)
		}
	})
	if w.run(2 * time.Second); n.got["many"] != maxUncovered || n.counted("drop_vote_disk") != 5 {
		t.Fatalf("%d were delivered and %d dropped", n.got["many"], n.counted("drop_vote_disk"))
	}
}

func TestACrashCostsTheRestOfTheLeaseAndACleanStopNothing(t *testing.T) {
	for _, clean := range []bool{false, true} {
		w, voter, n := pair(t)
		w.vote(voter, 20, 3*time.Second)
		if clean {
			storetest.Must(t, n.Close())
		}
		n.start()
		var early []string
		for n.do(func() {}); n.Resuming(); n.do(func() {}) {
			early = append(early, w.vote(voter, 10, 100*time.Millisecond)...)
		}
		later := w.vote(voter, 20, time.Second)
		w.run(time.Second)
		w.expect(w.nodes[1:], early, 0)
		w.expect(w.nodes[1:], later, 1)
		if lost := len(early); clean != (lost == 0) || lost > 20 || lost != n.counted("drop_vote_maybe_delivered") {
			t.Errorf("clean: %v: %d votes were lost and %d counted", clean, lost, n.counted("drop_vote_maybe_delivered"))
		}
	}
}

func TestACleanStopKeepsWhatWasDeliveredInEveryRun(t *testing.T) {
	w, voter, n := pair(t)
	var replays []*wire.Vote
	for range 2 {
		replays = append(replays, voter[0].sign(w.ballot(8), voter[0].wall()))
		n.hear(voter[0], batch(replays...))
		w.run(time.Second)
		storetest.Must(t, n.Close())
		n.start()
	}
	n.skew = -3 * time.Second
	n.start()
	n.hear(voter[0], batch(replays...))
	w.run(Window)
	w.expect(w.nodes[1:], []string{string(replays[0].Data), string(replays[1].Data)}, 1)
}

func TestAClockSetFarBackIsReportedAndNotWaitedFor(t *testing.T) {
	w, voter, n := pair(t)
	w.vote(voter, 2, time.Minute)
	n.skew = -30 * time.Second
	if n.start(); n.Resuming() || n.Status().Withheld < 29*time.Second {
		t.Fatalf("resuming: %v, with the status %+v", n.Resuming(), n.Status())
	}
}

func TestClocksThatRanADayAheadDoNotDeafenANodeAfterARestart(t *testing.T) {
	w, voter, n := pair(t)
	w.vote(voter, 1, time.Second)
	n.skew, voter[0].skew = day, day
	for range 3 * store.MaxVoteSpans { // each is a span of its own
		w.run(time.Minute)
		w.vote(voter, 1, time.Second)
	}
	n.skew, voter[0].skew = 0, 0
	n.start()
	cast := w.vote(voter, 20, time.Second)
	w.run(time.Second)
	w.expect(w.nodes, cast, 1)
}

func TestSpansLoseNoTimeAndKeepTheGapAroundNow(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	const now = 5000
	var set, added spans
	for range 300 {
		from := r.Uint64N(2 * now)
		s := spans{{From: from, Until: from + 1 + r.Uint64N(20)}}
		if s.contains(now) {
			continue
		}
		set, added = set.with(s, now), append(added, s...)
		if len(set) > store.MaxVoteSpans || set.contains(now) ||
			slices.ContainsFunc(added, func(a store.VoteSpan) bool { return set.endOf(a.From) < a.Until }) {
			t.Fatalf("%v became %v", added, set)
		}
	}
}
