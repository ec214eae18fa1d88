package fetch_test

import (
	"testing"
	"time"
)

func TestOnlyCatchUpLeavesRoomForWhatAnotherServiceHasBooked(t *testing.T) {
	r := newRig(t, 2)
	holder, asker, b := r.nodes[0], r.nodes[1], newSample(1, 1, 100_000)
	holder.hold(b, history)
	asker.fetcher.Book(3 * linkRate)
	asker.fetcher.Book(-2 * linkRate)
	asker.want(b, history, holder)
	young := newSample(2, 1, 50_000)
	holder.hold(young, time.Second)
	asker.want(young, time.Second, holder)
	if r.run(900 * time.Millisecond); holder.sent != int(young.Size) {
		t.Errorf("%d bytes were pulled in the booked second", holder.sent)
	}
	asker.await(400*time.Millisecond, 2)
}

func TestThePaceLeavesMoreOfTheLinkFreeTheLongerAnswersWait(t *testing.T) {
	const ms = time.Millisecond
	for wait, want := range map[time.Duration]time.Duration{30 * ms: 0, 120 * ms: 100 * ms, time.Second: 260 * ms} {
		r := newRig(t, 1)
		f := r.nodes[0].fetcher
		for range 100 {
			f.Timed(wait)
		}
		f.Book(linkRate)
		r.run(time.Second)
		if left := f.Backlog(); (left - want).Abs() > 10*ms {
			t.Errorf("after waits of %v, %v of a second were left free", wait, left)
		}
	}
}

func TestANodeIsBehindOnlyWhileOldBlocksShareItsLinkWithMuchElse(t *testing.T) {
	for share, want := range map[float64]bool{0.1: false, 0.7: true} {
		r := newRig(t, 2)
		holder, asker := r.nodes[0], r.nodes[1]
		asker.fetcher.Cap = linkRate / 20
		r.env.Every(10*time.Millisecond, func() { asker.received += int(share * asker.fetcher.Cap / 100) })
		b := newSample(1, 1, 1_500_000)
		holder.hold(b, history)
		asker.want(b, history, holder)
		if r.run(2 * time.Second); asker.fetcher.Behind() != want {
			t.Errorf("with %v of its link taken, behind is not %v", share, want)
		}
		if asker.await(20*time.Second, 1); asker.fetcher.Behind() {
			t.Error("it is behind with nothing to fetch")
		}
	}
}

func TestOnlyCatchUpYieldsAndGoesOnWhenItIsToldTo(t *testing.T) {
	r := newRig(t, 2)
	holder, asker := r.nodes[0], r.nodes[1]
	missed, young := newSample(1, 1, 100_000), newSample(2, 1, 50_000)
	asker.fetcher.Yield(time.Minute)
	holder.hold(missed, history)
	asker.want(missed, history, holder)
	holder.hold(young, time.Second)
	asker.want(young, time.Second, holder)
	if r.run(5 * time.Second); holder.sent != int(young.Size) {
		t.Errorf("%d bytes were pulled meanwhile", holder.sent)
	}
	asker.fetcher.Yield(0)
	asker.await(400*time.Millisecond, 2)
}
