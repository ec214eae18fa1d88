package striped

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

// fillLinks has stamps and answers agree on a queueing delay.
func (r *rig) fillLinks(delay time.Duration) {
	r.NeighbourLag.ObserveQueue(delay)
	r.answer(len(r.Contacts), 1)
}

func TestOnFullLinksTheLastHopLeavesInRoundsAndTheFirstIsEarly(t *testing.T) {
	b := newSample(0, 1_500_000, 3)
	for delay, want := range map[time.Duration][3]int{0: {1, 2, 2}, 400 * time.Millisecond: {1, 1, 2}} {
		r, pushed := newRig(3, 0), 0
		r.fillLinks(delay)
		r.onSend = func(to *peer.Peer, m wire.Message) {
			if _, ok := m.(*wire.Manifest); ok && to == r.Contacts[1] {
				pushed++
			}
		}
		var got [3]int
		for step := range got {
			if step < 2 {
				r.hear(r.Contacts[0], b.manifest(step, 0))
				r.hear(r.Contacts[0], b.shreds(step)...)
			}
			r.run(40 * time.Millisecond)
			got[step] = pushed
		}
		if got != want {
			t.Errorf("with a queue of %v, %v stripes had left after each 40 ms, not %v", delay, got, want)
		}
	}
}

func TestOnFullLinksAFastRelayGetsLittleMoreThanOthers(t *testing.T) {
	b := newSample(0, 1_500_000, 3)
	for delay, wantFavoured := range map[time.Duration]bool{0: true, 400 * time.Millisecond: false} {
		r := newRig(12, 0)
		r.fillLinks(delay)
		r.Contacts[0].UpKbit *= 10
		r.Originate(b.Header, b.coded, nil)
		f := r.flights[b.Ref()]
		if fast, usual := f.member(r.Contacts[0]).handed, f.member(r.Contacts[1]).handed; fast > 2*usual != wantFavoured {
			t.Errorf("with a queue of %v, it was handed %d bytes and another %d", delay, fast, usual)
		}
	}
}

func TestAStragglerIsNotSentAheadOfALeafThatWillCarryIt(t *testing.T) {
	r, b, pushed := newRig(3, 0), newSample(0, 1_500_000, 3), 0
	r.fillLinks(400 * time.Millisecond)
	r.onSend = func(to *peer.Peer, m wire.Message) {
		if _, ok := m.(*wire.Shred); ok && to == r.Contacts[1] {
			pushed++
		}
	}
	shreds := b.shreds(0)
	r.hear(r.Contacts[0], b.manifest(0, 0))
	r.hear(r.Contacts[0], shreds[1:]...)
	r.run(2 * time.Millisecond)
	r.hear(r.Contacts[0], shreds[0])
	if r.run(100 * time.Millisecond); pushed != len(shreds) {
		t.Errorf("%d shreds were pushed of a stripe of %d", pushed, len(shreds))
	}
}

func TestAWholePushStaysLeanWhileRelaysLagUnlessLinksAreFull(t *testing.T) {
	b := newSample(0, 1_500_000, 3)
	for name, c := range map[string]struct {
		queue, lag time.Duration
		want       float64
	}{
		"calm":           {0, 0, leanPush},
		"links are full": {200 * time.Millisecond, 0, widePush},
		"a third lags":   {0, 50 * time.Millisecond, leanPush},
	} {
		r := newRig(12, 0)
		r.advisor.advice.push = leanPush
		r.fillLinks(c.queue)
		r.tell(c.lag, r.Contacts[:4])
		r.push(b, b.Layout().DataStripes(), func(int) bool { return true })
		if r.run(2 * time.Second); r.advisor.advice.push != c.want {
			t.Errorf("%s: it asks for %.2f block sizes", name, r.advisor.advice.push)
		}
	}
}

func TestOnlyALongQueueHoldsATopUpBack(t *testing.T) {
	b := newSample(0, 1_500_000, 3)
	for queue, wantMore := range map[time.Duration]bool{100 * time.Millisecond: true, 400 * time.Millisecond: false} {
		r := newRig(12, 0)
		r.fillLinks(queue)
		r.push(b, b.Layout().DataStripes(), func(stripe int) bool { return stripe%3 > 0 })
		r.run(2 * time.Second)
		if more, topped := r.advisor.advice.push > widePush, r.Env.Counts()["top_ups"] > 0; more != wantMore || topped != wantMore {
			t.Errorf("with a queue of %v, it asks for %.2f block sizes; topped up: %v", queue, r.advisor.advice.push, topped)
		}
	}
}

func TestSpareStripesWaitBehindQueuesUnlessStripesGoMissing(t *testing.T) {
	b, short := newSample(0, 100_000, 3), wire.Advice{PushPercent: 150}
	for name, c := range map[string]struct {
		queue    time.Duration
		yield    float64
		short    int
		wantWait bool
	}{
		"no queue":                {0, 1, 0, false},
		"a queue":                 {300 * time.Millisecond, 1, 0, true},
		"its own push was short":  {300 * time.Millisecond, 0.7, 0, false},
		"few neighbours' were":    {300 * time.Millisecond, 1, 2, true},
		"most neighbours' pushes": {300 * time.Millisecond, 1, 80, false},
	} {
		r, handed := newRig(80, 2), map[uint16]bool{}
		r.fillLinks(c.queue)
		r.advisor.yield = c.yield
		for _, p := range r.neighbours()[:min(c.short, len(r.neighbours()))] {
			r.advisor.heed(p, short, r.isNeighbour)
		}
		r.onSend = func(to *peer.Peer, m wire.Message) {
			switch m := m.(type) {
			case *wire.Manifest:
				handed[m.Proof.Stripe] = true
				r.Env.After(10*time.Millisecond, func() { r.hear(to, &wire.Ack{Block: b.Ref(), Stripe: m.Proof.Stripe, Shreds: m.Shreds}) })
			case *wire.Audit:
				r.Env.After(10*time.Millisecond, func() { r.hear(to, &wire.Seen{Block: b.Ref(), Done: true}) })
			}
		}
		r.Originate(b.Header, b.coded, nil)
		f := r.flights[b.Ref()]
		r.run(400 * time.Millisecond)
		clear(f.audits) // which would keep the flight from being idle too
		if waited := len(handed) == f.firstSpare(); waited != c.wantWait || waited && f.idle() {
			t.Errorf("%s: %d stripes have left, of which %d are pushed; idle: %v", name, len(handed), f.firstSpare(), f.idle())
		}
		if r.run(settle); len(handed) != b.Layout().Stripes() {
			t.Errorf("%s: %d of %d stripes have left in the end", name, len(handed), b.Layout().Stripes())
		}
	}
}
