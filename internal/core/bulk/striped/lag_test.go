package striped

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
)

// starve gives the node three turns that each come late.
func (r *rig) starve(late time.Duration) {
	for range 3 {
		r.Env.After(0, func() {})
		r.host.Stall(late)
		r.Env.FireTimers()
	}
}

func TestANodeThatIsShortOfCPUAsksForNoLargerPushAndTopsUpNobody(t *testing.T) {
	b := newSample(0, 1_500_000, 3)
	for late, wantMore := range map[time.Duration]bool{0: true, 100 * time.Millisecond: false} {
		r := newRig(8, 0)
		r.starve(late)
		r.push(b, b.Layout().DataStripes(), func(stripe int) bool { return stripe%3 > 0 })
		r.starve(late)
		r.run(time.Second)
		if more, topped := r.advisor.advice.push > widePush, r.Env.Counts()["top_ups"] > 0; more != wantMore || topped != wantMore {
			t.Errorf("%v late: it asks for %.2f block sizes; topped up: %v", late, r.advisor.advice.push, topped)
		}
	}
}

func TestANodeThatIsShortOfCPUWaitsLongerForADelegate(t *testing.T) {
	b := newSample(0, 1000, 1)
	for late, wantReroute := range map[time.Duration]bool{0: true, 200 * time.Millisecond: false} {
		r := newRig(8, 0)
		r.starve(late)
		r.Originate(b.Header, b.coded, nil)
		if r.run(300 * time.Millisecond); r.Env.Counts()["reroutes"] > 0 != wantReroute {
			t.Errorf("%v late: %d reroutes", late, r.Env.Counts()["reroutes"])
		}
	}
}

// tell has some peers tell a lag now.
func (r *rig) tell(lag time.Duration, peers []*peer.Peer) {
	for _, p := range peers {
		p.Heard = r.Env.Now()
		p.SetLag(lag)
	}
}

func TestThePullWaitsLongerForSilenceIfMostNeighboursLag(t *testing.T) {
	b := newSample(0, 1_500_000, 3)
	for lagging, wantWait := range map[int]bool{3: false, 6: true} {
		r := newRig(8, 0)
		r.tell(200*time.Millisecond, r.Contacts[:lagging])
		r.push(b, 30, func(int) bool { return true })
		r.run(900 * time.Millisecond)
		if r.awaits(b.Ref()) != wantWait {
			t.Errorf("%d of 8 lag: waiting is %v", lagging, !wantWait)
		}
		r.run(time.Second)
		if r.awaits(b.Ref()) {
			t.Errorf("%d of 8 lag: the block is never pulled", lagging)
		}
	}
}

func TestALagThatIsLessThanTheJitterLeavesThePushLean(t *testing.T) {
	b := newSample(0, 1_500_000, 3)
	for lag, want := range map[time.Duration]float64{tick / 4: leanPush, 2 * tick: widePush} {
		r := newRig(8, 0)
		r.tell(lag, r.Contacts[:3])
		r.push(b, b.Layout().DataStripes()+2, func(stripe int) bool { return stripe != 1 })
		if r.run(time.Second); r.advisor.advice.push != want {
			t.Errorf("three of eight lag by %v: it asks for %.2f block sizes", lag, r.advisor.advice.push)
		}
	}
}

func TestARelayRedirectsIfItLagsFarMoreThanItsNeighbours(t *testing.T) {
	b := newSample(0, 1_500_000, 3)
	for theirs, want := range map[time.Duration]uint64{0: 1, 200 * time.Millisecond: 0} {
		r := newRig(8, 0)
		r.starve(200 * time.Millisecond)
		r.tell(theirs, r.Contacts)
		r.run(200 * time.Millisecond) // the usual lag is cached
		r.hear(r.Contacts[0], b.manifest(0, 0))
		r.hear(r.Contacts[0], b.shreds(0)...)
		if got := r.Env.Counts()["stripes_redirected"]; got != want {
			t.Errorf("its neighbours lag by %v: it redirected %d stripes", theirs, got)
		}
	}
}

// answer has the first peers answer a request each, the late ones of them after a queue.
func (r *rig) answer(peers, lateOneIn int) {
	for i, p := range r.Contacts[:peers] {
		if i%lateOneIn == 0 {
			p.ObserveRTT(p.RTT + 200*time.Millisecond)
		} else {
			p.ObserveRTT(p.RTT)
		}
	}
}

func TestAFullLinkDrawsNoCopiesUnlessOnlyAMinorityShowsIt(t *testing.T) {
	b := newSample(0, 1_500_000, 3)
	for name, c := range map[string]struct {
		wait      time.Duration
		lateOneIn int
		wantMore  bool
	}{
		"links are full":        {600 * time.Millisecond, 1, false},
		"delegates are missing": {0, 1, true},
		"a third fakes a queue": {600 * time.Millisecond, 3, true},
	} {
		r := newRig(12, 0)
		r.push(b, b.Layout().DataStripes(), func(stripe int) bool { return stripe%3 > 0 })
		r.Queued(r.Contacts[0], b.Ref(), c.wait)
		r.answer(12, c.lateOneIn)
		if waits := r.Contacts[1].Timeout() > 600*time.Millisecond; waits == c.wantMore {
			t.Errorf("%s: a timeout is %v", name, r.Contacts[1].Timeout())
		}
		r.run(2 * time.Second)
		if more, topped := r.advisor.advice.push > widePush, r.Env.Counts()["top_ups"] > 0; more != c.wantMore || topped != c.wantMore {
			t.Errorf("%s: it asks for %.2f block sizes; topped up: %v", name, r.advisor.advice.push, topped)
		}
		if r.run(time.Minute); r.congested() {
			t.Errorf("%s: the queue is never forgotten", name)
		}
	}
}

func TestAWaitInTheNodesOwnDownlinkIsNoFullLink(t *testing.T) {
	r, b := newRig(12, 0), newSample(0, 1_500_000, 3)
	r.push(b, b.Layout().DataStripes()-1, func(int) bool { return true })
	r.Queued(r.Contacts[0], b.Ref(), 120*time.Millisecond) // the block's time at 100 Mbit/s
	if r.answer(12, 1); r.NeighbourLag.QueueDelay() > 0 {
		t.Errorf("it allows for a queue of %v", r.NeighbourLag.QueueDelay())
	}
}
