package striped

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/proto/wire"
)

// trickle returns a rig with far neighbours, to which a push brings its last data stripe, and then one from another relay at each step.
func trickle(b sample) (r *rig, step func()) {
	r = newRig(50, 1)
	for _, p := range r.Contacts {
		p.RTT = 300 * time.Millisecond
	}
	r.NeighbourLag.SettleQueue(0) // an earlier block has met no queue
	came := 0
	push := func(stripe int) {
		r.hear(r.Contacts[came], append([]wire.Message{b.manifest(stripe, wire.Leaf)}, b.shreds(stripe)...)...)
		came++
	}
	push(b.Layout().DataStripes() - 1)
	return r, func() {
		r.run(50 * time.Millisecond)
		push(came)
	}
}

func TestAStarvedPushIsHelpedByThePullForWhatItWillNotBringMeanwhile(t *testing.T) {
	b := newSample(0, 1_500_000, 3)
	r, step := trickle(b)
	if step(); r.Expects(b.Ref(), time.Second) != everything {
		t.Error("a push that has just begun is pulled")
	}
	for range 5 {
		step()
	}
	r.run(time.Millisecond)
	f := r.flights[b.Ref()]
	if got := r.Expects(b.Ref(), time.Second); got < b.Layout().StripeLen || got > f.parts.Short()/4 || f.review.done {
		t.Errorf("%d of %d missing shreds are left to the push, and it has ended: %v", got, f.parts.Short(), f.review.done)
	}
}

func TestARelayThatShowsItselfLateDoesNotBeginTheWholeWaitAgain(t *testing.T) {
	b := newSample(0, 1_500_000, 3)
	r, step := trickle(b)
	for range 4 {
		step()
	}
	f := r.flights[b.Ref()]
	if !f.cutOff() {
		t.Fatal("enough relays have shown themselves")
	}
	if r.run(f.farRoundTrips(0.25)); r.Env.Counts()["top_ups"] > 0 {
		t.Error("stripes that were held back had no time for their last hop")
	}
	if r.run(f.farRoundTrips(0.25)); r.Env.Counts()["top_ups"] == 0 {
		t.Error("no top-up half a far round trip after the last relay")
	}
}

func TestThePlanCountsOnABlamedRelayNoMoreThanSendersDo(t *testing.T) {
	b := newSample(0, 1_500_000, 3)
	planned := func(upKbit uint32, blamed bool) time.Duration {
		r := newRig(40, 0)
		for _, p := range r.Contacts {
			p.UpKbit = 20_000
		}
		for _, p := range r.Contacts[:4] {
			if p.UpKbit = upKbit; blamed {
				p.Blame(r.Env.Now())
			}
		}
		r.push(b, 1, func(int) bool { return true })
		return r.flights[b.Ref()].plan().time
	}
	// Blame leaves a quarter of the score, and so a sixteenth of the work.
	if got, want := planned(960_000, true), planned(60_000, false); (got - want).Abs() > planStep {
		t.Errorf("it plans %v, where uplinks of a sixteenth take %v", got, want)
	}
}
