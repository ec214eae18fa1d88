package striped

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestSpareStripesWaitUntilAMemberIsOverdue(t *testing.T) {
	const roundTrip = 20 * time.Millisecond
	b := newSample(0, 300_000, 3)
	usual, more := advice{push: widePush, burst: maxBurst}, advice{push: 1.6, burst: maxBurst}
	all, pushed := b.Layout().Stripes(), usual.stripes(b.Layout())
	for name, c := range map[string]struct {
		depth, done  int
		distance     time.Duration
		advice       advice
		atOnce, want int
	}{
		"all are done":        {0, 2, roundTrip, usual, pushed, pushed},
		"one is not":          {0, 1, roundTrip, usual, pushed, all},
		"one asks for more":   {0, 2, roundTrip, more, all, all},
		"one is far":          {0, 2, topUpHorizon, usual, all, all},
		"not all are members": {1, 2, roundTrip, usual, all, all},
	} {
		r, dealt := newRig(2, c.depth), 0
		r.Contacts[0].RTT = c.distance
		r.onSend = func(to *peer.Peer, m wire.Message) {
			manifest, ok := m.(*wire.Manifest)
			if !ok {
				return
			}
			r.Env.After(roundTrip, func() { r.hear(to, &wire.Ack{Block: b.Ref(), Stripe: manifest.Proof.Stripe, Shreds: 0xffff}) })
			if dealt++; dealt == c.atOnce {
				r.Env.After(2*roundTrip, func() {
					for _, p := range r.Contacts[:c.done] {
						r.Announced(p, b.Ref())
					}
				})
			}
		}
		r.hear(r.Contacts[0], &wire.Done{Advice: c.advice.wire(wire.NoPool)})
		r.Originate(b.Header, b.coded, nil)
		if reserved := len(r.flights[b.Ref()].reserve) + all - r.flights[b.Ref()].made; reserved != all-c.atOnce {
			t.Errorf("%s: %d of %d stripes are in reserve, want %d", name, reserved, all, all-c.atOnce)
		}
		if r.run(time.Second); dealt != c.want {
			t.Errorf("%s: %d of %d stripes were dealt, want %d", name, dealt, all, c.want)
		}
	}
}

func TestOnOneSiteALargeBlockIsDealtAsFastAsItIsAcked(t *testing.T) {
	r, b := newRig(2, 0), newSample(0, 6_000_000, 3)
	dealt, most := 0, 0
	r.onSend = func(to *peer.Peer, m wire.Message) {
		if m, ok := m.(*wire.Manifest); ok {
			dealt, most = dealt+1, max(most, r.flights[b.Ref()].unacked)
			r.Env.After(20*time.Millisecond, func() { r.hear(to, &wire.Ack{Block: b.Ref(), Stripe: m.Proof.Stripe, Shreds: 0xffff}) })
		}
	}
	for _, p := range r.Contacts {
		p.ObserveRTT(p.RTT)
		p.RTT = time.Second // as a long load makes it
	}
	r.Originate(b.Header, b.coded, nil)
	if r.run(2 * time.Second); dealt < b.Layout().Stripes()/5 || most > 2.1*maxBurst {
		t.Errorf("%d stripes were dealt, with up to %d bytes unacked", dealt, most)
	}
}

func TestStripesOutsideTheUplinkCountAsUnqueued(t *testing.T) {
	b := newSample(0, 12_000_000, 3)
	for name, depth := range map[string]int{"in the reserve": 0, "not taken on": 1} {
		r := newRig(2, depth)
		r.Originate(b.Header, b.coded, nil)
		if bytes := r.Unqueued(); bytes < int(b.Size)/3 || bytes > 2*int(b.Size) {
			t.Errorf("%s: %d bytes wait", name, bytes)
		}
		if r.run(time.Minute); r.Unqueued() != 0 {
			t.Errorf("%s: %d bytes still wait after the push", name, r.Unqueued())
		}
	}
}
