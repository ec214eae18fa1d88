package striped

import (
	"testing"
	"time"

	"github.com/larkcast/larkcast/internal/core/mesh/peer"
	"github.com/larkcast/larkcast/internal/core/mesh/uplink"
	"github.com/larkcast/larkcast/internal/proto/wire"
)

func TestTheOnlyDelegateIsTriedWhileSuspectButNotOnceLost(t *testing.T) {
	b := newSample(0, 1_500_000, 3)
	// dealt returns how many stripes go to a peer that last spoke so long ago, and answers nothing.
	dealt := func(silence time.Duration, suspect bool) (stripes int) {
		r := newRig(1, 0)
		r.hear(r.Contacts[0])
		if r.run(silence); suspect {
			r.Contacts[0].Missed(r.Env.Now())
		}
		r.onSend = func(_ *peer.Peer, m wire.Message) {
			if _, ok := m.(*wire.Manifest); ok {
				stripes++
			}
		}
		r.Originate(b.Header, b.coded, nil)
		r.run(5 * time.Second)
		return stripes
	}
	inOneSecond := int(rigUpMbit*wire.Mbit) / (b.Layout().StripeLen * b.Layout().ShredSize)
	if got := dealt(0, true); got == 0 || got > inOneSecond {
		t.Errorf("a fresh suspect got %d stripes, want some, and no more than the %d that leave until it is lost", got, inOneSecond)
	}
	if got := dealt(2*lostAfter, true); got != 0 {
		t.Errorf("a lost delegate got %d stripes", got)
	}
	if dealt(2*lostAfter, false) == 0 {
		t.Error("a peer that was merely idle got nothing")
	}
}

// As in a one-way partition, all peers keep talking, and only one hears this node.
func TestDelegatesThatAreHeardButDoNotHearAreSoonPassedOver(t *testing.T) {
	r, b := newRig(8, 0), newSample(0, 1_500_000, 1)
	wasted, taken := 0, map[uint16]bool{}
	r.onSend = func(to *peer.Peer, m wire.Message) {
		for _, p := range r.Contacts {
			r.hear(p)
		}
		switch m, ok := m.(*wire.Manifest); {
		case !ok:
		case to != r.Contacts[0]:
			wasted++
		default:
			taken[m.Proof.Stripe] = true
			r.Env.After(to.RTT, func() { r.hear(to, &wire.Ack{Block: b.Ref(), Stripe: m.Proof.Stripe, Shreds: 0xffff}) })
		}
	}
	r.Originate(b.Header, b.coded, nil)
	r.run(5 * time.Second)
	if stripes := b.Layout().Stripes(); len(taken) != stripes || wasted > stripes {
		t.Errorf("%d of %d stripes were taken, and %d handoffs wasted", len(taken), stripes, wasted)
	}
}

func TestNoMoreIsDealtOnceTheWholeOfASmallNetworkHasEnough(t *testing.T) {
	b := newSample(0, 1_500_000, 3)
	for holders, all := range map[int]bool{1: true, 2: false} {
		r, dealt := newRig(2, 0), 0
		r.onSend = func(to *peer.Peer, m wire.Message) {
			if m, ok := m.(*wire.Manifest); ok {
				dealt++
				r.Env.After(to.RTT, func() { r.hear(to, &wire.Ack{Block: b.Ref(), Stripe: m.Proof.Stripe, Shreds: 0xffff}) })
			}
		}
		r.Originate(b.Header, b.coded, nil)
		r.run(time.Second)
		for _, p := range r.Contacts[:holders] {
			r.Announced(p, b.Ref())
		}
		if r.run(3 * time.Second); all != (dealt >= b.Layout().Stripes()) {
			t.Errorf("with %d holders among 2 peers, %d stripes were dealt", holders, dealt)
		}
	}
}

func TestADelegateIsHandedNoMoreThanItsDownlinkTakes(t *testing.T) {
	r, b := newRig(2, 0), newSample(0, 1_500_000, 3)
	slow := r.Contacts[0]
	slow.DownKbit = 2_500
	taken := map[*peer.Peer]int{}
	r.onSend = func(to *peer.Peer, m wire.Message) {
		if m, ok := m.(*wire.Manifest); ok {
			taken[to]++
			r.Env.After(to.RTT, func() { r.hear(to, &wire.Ack{Block: b.Ref(), Stripe: m.Proof.Stripe, Shreds: 0xffff}) })
		}
	}
	r.Originate(b.Header, b.coded, nil)
	r.run(5 * time.Second)
	inOneSecond := int(downlink(slow)) / (b.Layout().StripeLen * b.Layout().ShredSize)
	if taken[slow] > inOneSecond || taken[slow]+taken[r.Contacts[1]] != b.Layout().Stripes() {
		t.Errorf("the slow delegate got %d stripes and the other %d, of %d", taken[slow], taken[r.Contacts[1]], b.Layout().Stripes())
	}
}

// The only delegate reports half of each stripe lost, and relays nothing. So the producer is the only relay.
func TestAProducerAmongFewRelaysLeavesRoomInTheMeanForAPull(t *testing.T) {
	r, b := newRig(3, 0), newSample(0, 1_500_000, 3)
	r.Contacts[1].Reachable, r.Contacts[2].Reachable = false, false
	sent := 0
	r.onSend = func(to *peer.Peer, m wire.Message) {
		switch m := m.(type) {
		case *wire.Manifest:
			sent += uplink.WireSize(m)
			r.Env.After(to.RTT, func() { r.hear(to, &wire.Ack{Block: b.Ref(), Stripe: m.Proof.Stripe, Shreds: 0x00ff}) })
		case *wire.Shred:
			sent += uplink.WireSize(m)
		}
	}
	r.Originate(b.Header, b.coded, nil)
	r.run(10 * time.Second)
	const onePull = 1.1
	if copies := float64(sent) / float64(b.Size); copies+onePull > float64(b.Beta+2) {
		t.Errorf("it pushed %.2f block sizes", copies)
	}
}
