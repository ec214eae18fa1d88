package striped

import (
	"slices"
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/proto/block"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestReplaysOfABlockThatNeverArrivesWholeStayWithinTheBound(t *testing.T) {
	r, b := newRig(30, 0), newSample(0, 300_000, 3)
	pushed := 0
	r.onSend = func(to *peer.Peer, m wire.Message) {
		switch m := m.(type) {
		case *wire.Shred:
			pushed += uplink.WireSize(m)
		case *wire.Manifest:
			r.Env.After(to.RTT, func() { r.hear(to, &wire.Ack{Block: b.Ref(), Stripe: m.Proof.Stripe, Shreds: 0xffff}) })
		}
	}
	for range 20 {
		for _, p := range r.Contacts {
			r.hear(p, b.manifest(8, wire.Leaf)) // or the relay would take itself for cut off, and stop short of its bound
		}
		for stripe := range 8 {
			handoff := b.manifest(stripe, 0)
			handoff.Redirects = maxLoadRedirects
			r.hear(r.Contacts[0], handoff)
			r.hear(r.Contacts[0], b.shreds(stripe)...)
		}
		if r.run(15 * time.Second); len(r.flights) > 0 {
			t.Fatal("the block is still in flight")
		}
	}
	if bound := 3 * r.router.Buckets(0) * len(b.body); pushed < bound/2 || pushed > bound {
		t.Errorf("%d bytes were pushed, and the bound is %d", pushed, bound)
	}
}

// Behind a one-way partition the producer is its block's only relay, so its own upload is the mean.
func TestAProducerThatNobodyHearsStaysWithinTheMean(t *testing.T) {
	r, b := newRig(60, 0), newSample(0, 300_000, 3)
	pushed := 0
	r.onSend = func(_ *peer.Peer, m wire.Message) {
		for _, p := range r.Contacts {
			r.hear(p)
		}
		if m.Type().Family() == wire.FamilySpread && m.Type() != wire.TypeDone {
			pushed += uplink.WireSize(m)
		}
	}
	r.Originate(b.Header, b.coded, nil)
	if r.run(10 * time.Second); pushed < 7*len(b.body)/2 || pushed > 5*len(b.body) {
		t.Errorf("it pushed %.2f block sizes", float64(pushed)/float64(len(b.body)))
	}
}

func TestALoneRelayTopsUpNoFurtherThanTheMean(t *testing.T) {
	r, b := newRig(50, 0), newSample(0, 15_000, 3)
	pushed := 0
	r.onSend = func(_ *peer.Peer, m wire.Message) { pushed += uplink.WireSize(m) }
	r.hand(b, 0, 20, 21, 22, 23, 24, 25, 26, 27)
	if r.run(time.Second); pushed < 2*block.LeastCounted || pushed > 4*block.LeastCounted {
		t.Errorf("it pushed %d bytes", pushed)
	}
}

func TestANodeThatStartedAfterAPushBeganRelaysNoneOfItsResumption(t *testing.T) {
	b := newSample(0, 100_000, 3)
	for uptime, want := range map[time.Duration]wire.Type{2 * time.Second: wire.TypeDecline, 6 * time.Second: wire.TypeAck} {
		r, got := newRig(4, 0), map[wire.Type]bool{}
		r.run(uptime)
		r.onSend = func(_ *peer.Peer, m wire.Message) { got[m.Type()] = true }
		m := b.manifest(0, 0)
		m.Age = 5
		r.hear(r.Contacts[0], m)
		if r.run(time.Second); !got[want] || got[wire.TypeManifest] != (want == wire.TypeAck) {
			t.Errorf("after %v it sent %v", uptime, got)
		}
	}
}

func TestRelaysThatClaimATinyDownlinkDoNotKeepAFlightForLong(t *testing.T) {
	r, b := newRig(60, 3), newSample(0, 1_500_000, 3)
	for _, p := range r.Contacts {
		p.DownKbit = 1
	}
	r.onSend = func(to *peer.Peer, m wire.Message) {
		if m, ok := m.(*wire.Manifest); ok {
			r.Env.After(to.RTT, func() { r.hear(to, &wire.Ack{Block: b.Ref(), Stripe: m.Proof.Stripe, Shreds: 0xffff}) })
		}
	}
	r.Originate(b.Header, b.coded, nil)
	if r.run(time.Minute); len(r.flights) > 0 {
		t.Errorf("the block is in flight until %v", r.order[0].active)
	}
}

func TestABlockThatHasLeftTheRecordOfBudgetsIsNotRelayedAgain(t *testing.T) {
	r, b := newRig(30, 0), newSample(0, 20_000, 3)
	relayed := 0
	r.onSend = func(to *peer.Peer, m wire.Message) {
		if m, ok := m.(*wire.Manifest); ok {
			relayed++
			r.Env.After(to.RTT, func() { r.hear(to, &wire.Ack{Block: m.Proof.Header.Ref(), Stripe: m.Proof.Stripe, Shreds: 0xffff}) })
		}
	}
	relays := func(b sample) bool {
		for _, p := range r.Contacts {
			r.hear(p)
		}
		relayed = 0
		r.hear(r.Contacts[0], b.manifest(0, 0))
		r.hear(r.Contacts[0], b.shreds(0)...)
		r.run(15 * time.Second)
		return relayed > 0
	}
	for seq := 1; seq <= maxFlights+1; seq++ {
		if !relays(b.numbered(seq)) {
			t.Fatalf("block %d was not relayed", seq)
		}
	}
	if relays(b.numbered(1)) {
		t.Error("the first block was relayed with a fresh bound")
	}
	if !relays(newSample(1, 20_000, 3)) {
		t.Error("another producer's first block was not relayed")
	}
}

// A partition has just cut off all of the neighbourhood but the producer, which hands this node every stripe.
func TestARelayThatHearsOfNoOtherStaysWithinTheMean(t *testing.T) {
	r, b := newRig(12, 0), newSample(0, 100_000, 3)
	pushed := 0
	r.onSend = func(_ *peer.Peer, m wire.Message) {
		if m.Type().Family() == wire.FamilySpread {
			pushed += uplink.WireSize(m)
		}
	}
	for stripe := range b.Layout().Stripes() {
		handoff := b.manifest(stripe, 0)
		handoff.Redirects, handoff.Shreds = maxBoundRedirects, 1<<len(b.shreds(stripe))-1
		r.hear(r.Contacts[0], handoff)
		r.hear(r.Contacts[0], b.shreds(stripe)...)
	}
	if r.run(3 * time.Second); pushed < 3*len(b.body) || pushed > 5*len(b.body) {
		t.Errorf("it pushed %.2f block sizes", float64(pushed)/float64(len(b.body)))
	}
}

// The last stripes come after a far round trip, when the relay is beyond its part of the mean. Only two peers have pushed to it.
func TestARelayThatIsNotCutOffPushesLateStripesToEveryMember(t *testing.T) {
	for name, c := range map[string]struct {
		size   int
		acking bool
	}{"delegates have acked": {size: 60_000, acking: true}, "few relays keep the mean of a small block": {size: 6000}} {
		t.Run(name, func(t *testing.T) {
			const depth = 2
			r, b := newRig(200, depth), newSample(0, c.size, 1)
			members, got := r.neighbours(), map[*peer.Peer]int{}
			r.onSend = func(to *peer.Peer, m wire.Message) {
				switch m, ok := m.(*wire.Manifest); {
				case ok && m.Depth == wire.Leaf:
					got[to]++
				case ok:
					r.Env.After(to.RTT, func() { r.hear(to, &wire.Ack{Block: b.Ref(), Stripe: m.Proof.Stripe, Shreds: 0xffff}) })
				}
			}
			if c.acking {
				r.Originate(b.Header, b.coded, nil)
			}
			const stripes = 5
			outside := r.Within(r.id.Bucket(0))
			for stripe := range stripes {
				handoff := b.manifest(stripe, depth)
				handoff.Redirects, handoff.Shreds = maxBoundRedirects, 1
				r.hear(outside[stripe%2], handoff)
				r.hear(outside[stripe%2], b.shreds(stripe)...)
				r.run(20 * time.Millisecond)
			}
			r.run(300 * time.Millisecond)
			for _, p := range members {
				if got[p] != stripes {
					t.Fatalf("one of %d members got %d of %d stripes", len(members), got[p], stripes)
				}
			}
		})
	}
}

// No peer can relay, so each push takes all that it may.
func TestAFirstAndAResumedPushTogetherStayWithinTheBound(t *testing.T) {
	b := newSample(0, 64_000, 2)
	for _, peers := range []int{3, 8, 40} {
		pushed, bound := 0, 0
		for _, resumed := range []bool{false, true} {
			r := newRig(peers, 0)
			for _, p := range r.Contacts {
				p.Reachable = false
			}
			r.onSend = func(to *peer.Peer, m wire.Message) {
				r.hear(to)
				if m.Type() == wire.TypeShred || m.Type() == wire.TypeManifest {
					pushed += uplink.WireSize(m)
				}
			}
			if resumed {
				r.Resume(b.Header, b.coded, nil, time.Second)
			} else {
				r.Originate(b.Header, b.coded, nil)
			}
			r.run(5 * time.Second)
			bound = 2 * r.router.Buckets(0) * len(b.body)
		}
		if pushed < bound/2 || pushed > bound {
			t.Errorf("%d bytes were pushed to %d peers, and the bound is %d", pushed, peers, bound)
		}
	}
}

// To a slow peer a single stripe takes several turns.
func TestWhatHasLeftOfADiscardedRunCountsInTheBound(t *testing.T) {
	r, b := newRig(4, 0), newSample(0, 1_500_000, 3)
	r.hear(r.Contacts[0], b.manifest(0, wire.Leaf))
	f, left := r.flights[b.Ref()], 0
	r.onSend = func(_ *peer.Peer, m wire.Message) {
		if m.Type() == wire.TypeShred {
			left += uplink.WireSize(m)
		}
	}
	f.bound = int(b.Size)
	f.push(uplink.Run{To: r.Contacts[1], Messages: slices.Concat(b.shreds(1), b.shreds(2), b.shreds(3)), Wanted: func() bool { return left == 0 }})
	if r.run(100 * time.Millisecond); left == 0 || f.spent != left {
		t.Errorf("%d bytes have left, and %d count", left, f.spent)
	}
}
