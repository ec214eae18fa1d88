package striped

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/env"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestABlockIsNotLateWhileAnEarlierOneFillsTheLink(t *testing.T) {
	for name, c := range map[string]struct {
		perStripe time.Duration
		waits     bool
	}{"it fills the link": {2 * time.Millisecond, true}, "it trickles": {20 * time.Millisecond, false}} {
		t.Run(name, func(t *testing.T) {
			r, earlier, later := newRig(2, 0), newSample(0, 8_000_000, 3), newSample(1, 1_500_000, 3)
			var told time.Duration
			r.onSend = func(_ *peer.Peer, m wire.Message) {
				if seen, is := m.(*wire.Seen); is {
					told = time.Duration(seen.QueueMs) * time.Millisecond
				}
			}
			r.push(earlier, 1, func(int) bool { return true })
			r.push(later, 1, func(int) bool { return true })
			const lasts = 3 * stall
			for stripe := 1; time.Duration(stripe)*c.perStripe < lasts; stripe++ {
				r.push(earlier, stripe+1, func(i int) bool { return i == stripe })
				r.run(c.perStripe)
			}
			r.hear(r.Contacts[1], &wire.Audit{})
			r.run(time.Millisecond)
			if r.awaits(later.Ref()) != c.waits || (told > lasts-2*rateWindow) != c.waits {
				t.Errorf("the later block is awaited: %v, and a queue of %v is reported", r.awaits(later.Ref()), told)
			}
			if r.run(2 * stall); r.awaits(later.Ref()) || r.queue.delay > 0 {
				t.Error("it still waits, though nothing arrives")
			}
		})
	}
}

func TestATopUpSparesTheProducerOnceTheShredsAreShed(t *testing.T) {
	r, b := newRig(2, 0), newSample(0, 1_500_000, 3)
	spare := b.Layout().DataStripes() * 3 / 2
	r.hand(b, spare)
	f, got := r.flights[b.Ref()], r.pushedTo(r.Contacts[1])
	f.member(r.Contacts[1]).producer = true
	r.shed(f)
	f.topUp(spare + 1)
	if r.run(time.Second); len(*got) > 0 {
		t.Errorf("it pushed stripes %v", *got)
	}
}

// Relays that were blamed in an overload make the planned time seconds long.
func TestSilenceEndsAPushThatHasQueued(t *testing.T) {
	p := progress{layout: newSample(0, 200_000, 3).Layout(), tail: env.Never}
	p.postpone(time.Second)
	p.add(1200*time.Millisecond, p.layout.DataStripes()-1, 1)
	if wait := p.due(4*time.Second, 1) - p.latest; wait != stall {
		t.Errorf("it is awaited for %v after its last shred", wait)
	}
}
