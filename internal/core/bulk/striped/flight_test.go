package striped

import (
	"runtime"
	"slices"
	"testing"
	"time"
	"weak"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestABusyProducerKeepsOnlyTheShredsThatAreStillNeeded(t *testing.T) {
	for name, c := range map[string]struct {
		peers, depth              int
		relays, acks, done, stays bool
	}{
		"its delegate has acked":  {peers: 1, depth: 1, relays: true, acks: true},
		"its delegate has not":    {peers: 1, depth: 1, relays: true, stays: true},
		"an audit is yet to come": {peers: 30, depth: 3, relays: true, acks: true, stays: true},
		"its leaf is done":        {peers: 1, done: true},
		"its leaf is not":         {peers: 1, stays: true},
	} {
		t.Run(name, func(t *testing.T) {
			r, first := newRig(c.peers, c.depth), newSample(0, 2000, 3)
			for _, p := range r.Contacts {
				p.Reachable = c.relays
			}
			r.onSend = func(to *peer.Peer, m wire.Message) {
				if m, ok := m.(*wire.Manifest); ok && c.acks {
					r.Env.After(time.Millisecond, func() { r.hear(to, &wire.Ack{Block: first.Ref(), Stripe: m.Proof.Stripe, Shreds: 0xffff}) })
				}
			}
			r.Originate(first.Header, first.coded, nil)
			r.run(20 * time.Millisecond)
			if c.done {
				r.hear(r.Contacts[0], &wire.Done{Block: first.Ref()})
			}
			r.Originate(first.numbered(2).Header, first.coded, nil)
			if r.flights[first.Ref()] == nil {
				t.Fatal("a block was forgotten though there was room")
			}
			large := newSample(0, lingerBytes/3, 3).numbered(3)
			r.Originate(large.Header, large.coded, nil)
			if stays := r.flights[first.Ref()] != nil; stays != c.stays {
				t.Errorf("the first block stays: %v", stays)
			}
		})
	}
}

// The stated memory has room for lingerBytes of shreds that nobody waits for, beside the API at its limits.
func TestABusyRelayKeepsOnlyTheShredsThatAreStillNeeded(t *testing.T) {
	r, b := newRig(1, 0), newSample(0, 1_500_000, 3)
	const perSecond = 20 // within a producer's default rate limit
	for seq := range perSecond {
		r.push(b.numbered(seq+1), b.Layout().Stripes(), func(int) bool { return true })
		r.run(time.Second / perSecond)
	}
	if r.bytes > 2*lingerBytes {
		t.Errorf("%d bytes of shreds linger", r.bytes)
	}
}

func TestAFlightIsChargedForTheShredsThatItHolds(t *testing.T) {
	r, b := newRig(1, 0), newSample(0, 1_500_000, 3)
	l := b.Layout()
	r.push(b, l.DataStripes()/2, func(int) bool { return true })
	if r.Settle(); r.bytes != l.Data*l.ShredSize {
		t.Errorf("with half of its data it is charged %d bytes", r.bytes)
	}
	r.push(b, l.DataStripes()+10, func(stripe int) bool { return stripe >= l.DataStripes() })
	if r.Settle(); r.bytes != (l.Data+10*l.StripeLen)*l.ShredSize {
		t.Errorf("with ten stripes of parity it is charged %d bytes", r.bytes)
	}
}

func TestAFlightThatHasEndedKeepsNoShredsInTheUplinkOrItself(t *testing.T) {
	r, b := newRig(4, 1), newSample(0, 1_500_000, 3)
	parity := weak.Make(&b.coded.Shred(b.Layout().Data)[0])
	r.Originate(b.Header, b.coded, nil)
	f := r.flights[b.Ref()]
	r.end(f)
	b.coded.Shreds = nil
	runtime.GC()
	if parity.Value() != nil || r.link.Backlog(wire.Live) > 0 {
		t.Error("the shreds are still in memory, and count in no bound")
	}
	runtime.KeepAlive(f) // as a timer may
}

func TestARelayThatHasShedABlockStillRelaysItAndBearsWitness(t *testing.T) {
	r, b := newRig(2, 0), newSample(0, 1_500_000, 3)
	got := r.pushedTo(r.Contacts[1])
	note, shreds := r.onSend, 0
	r.onSend = func(to *peer.Peer, m wire.Message) {
		note(to, m)
		if m, is := m.(*wire.Shred); is && slices.Equal(m.Data, b.coded.Shred(int(m.Index))) {
			shreds++
		}
	}
	r.hand(b, 5)
	r.push(b, b.Layout().Stripes(), func(stripe int) bool { return stripe != 6 })
	r.run(settle * 3 / 4)
	f := r.flights[b.Ref()]
	spent, seen := f.spent, f.report()
	r.push(newSample(1, lingerBytes, 3), 1, func(int) bool { return true })
	if f.room != 0 || f.parts.Verified() != 0 {
		t.Fatal("the shreds were kept")
	}
	if now := f.report(); f.spent != spent || !now.Done || !slices.Equal(now.Stripes, seen.Stripes) {
		t.Error("it has forgotten what it spent or saw")
	}
	r.hand(b, 5, 6)
	r.run(time.Second)
	if !slices.Equal(*got, []int{5, 6}) || shreds != 2*b.Layout().StripeLen {
		t.Errorf("it pushed stripes %v with %d true shreds, and not each of the two once", *got, shreds)
	}
}

func TestSavedBlocksMakeRoomForNewOnesWithoutADrop(t *testing.T) {
	r, b := newRig(1, 0), newSample(0, 100, 3)
	for seq := range maxFlights + 100 {
		next := b.numbered(seq + 1)
		r.push(next, b.Layout().Stripes(), func(int) bool { return true })
		r.Saved(next.Ref())
		r.run(time.Millisecond)
	}
	if dropped := r.Env.Counts()["drop_too_many_blocks"]; dropped > 0 || len(r.flights) > maxFlights || len(r.flights) < maxFlights-maxFlights/searchShare {
		t.Errorf("it follows %d blocks, and has dropped %d", len(r.flights), dropped)
	}
}
